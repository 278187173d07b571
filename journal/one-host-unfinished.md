# One rule for "one host": not yet mended

An independent test of peers on real processes found four faults. All are open. The causes are from reading.

| fault | cause | planned fix |
| --- | --- | --- |
| A node with `--host` and one without are two hosts on one machine, which then acknowledges writes alone. | Only labels are compared once either has one. | A labelled node publishes its machine ID in its profile. Only two labels outweigh a machine ID or an address. |
| An outside gateway's visit makes an office's machines one host, and seven copies become three. | Each takes its router's address, and doubled seats are dropped. | A node keeps the private address at which it was seated, and is told apart by it. No sound seat is dropped if writes would still be refused. |
| A member that is given a dead member's address stops writes. | The dead one's last record is counted. | An excused seat's address counts for nothing, as it has no vote. |
| A copy of a folder in the same home is never found out. | Both announce one address, so neither challenges the other. | None yet. |

Two things shaped the plan. To ignore addresses would break the documented rule, and count a machine's containers apart.
And the new rule is not transitive: a node without a label can share a host with two labels, so placement must have it give way to them.

A draft of the core's part compiles, and has never been run.
