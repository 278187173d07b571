# A region's return on busy hosts

**Problem.** With 4,500 real processes, 4.3 and 8.9% of requests failed or took over a second in the 45 s after a region returned, against a target of 1%.
The machines that had been cut off were saturated for the whole cut. The simulator agreed only when hosts shared processors. This follows [cheap-absence.md](../decisions/cheap-absence.md).

Figures are simulated, from one seed each, unless they say otherwise. The small ring is
`scale --nodes 2400 --hosts 12 --records 24000 --cut-region eu-west --progress`, with `--cores 8` for waits and without it for counts, since a saturated host hides what it would have sent.

## What the cut-off side did

`--progress` counted the packets that arrived, and so had missed most of it. It now counts what each side sends. A calm node sends 54 packets a second.

| a cut-off node sends, a second | before | after `e44b6c4` | why |
| --- | --- | --- | --- |
| Reads and reports | 760 | 64 | Each doomed request tried for its whole 10 s. Only near nodes answered, so timeouts shrank to suit them, and each lookup added this side's successors to those asked. |
| Lookups, with their answers | 150 | 6 | Those requests, and every range without a quorum announcing itself each second |
| Probes and opinions | 55 | 5 | Each member canvassed the other six at least once a second, for each of seven ranges |
| Relays | 60 | 1 | |
| **All packets** | **1,050** | **93** | |
| All nodes, in the second after the healing | 493 | 146 | Ten seconds of waiting requests were let loose at once |

At 20,000 nodes it is now 74.

Real processes agree. 78 of 300 nodes on one machine of 8 cores lost the other 222, under 3.4 requests a second each, with the large-ring threshold lowered to 100 and the wait for the rest lengthened to match.
The profile was flat before and after, with no function of ours much over 1%: the cost was the count of packets.

| ms of CPU a second for each node, one run | calm | first 5 s | 20 to 35 s into the cut |
| --- | --- | --- | --- |
| Before | 11.9 | 59.5 | 70.5 |
| At `f80ef2c` | 11.1 | 36.4 | 14.9 |

A request is now refused once too few members have answered. Letting it sleep until its deadline would be as quiet, but holds the client for 10 s, and holds up the key's next round after the healing.
Slowing the protocol's clock while cut off was not built: it would also slow the failover of the ranges that this side can serve, and the discovery that the cut has healed.

## What the hosts can bear

In the model a host of average speed is full at about 112 packets a second from each node, and the slowest at 83. So a return may add some 25 a second. After the mend above it still added about 620 in all, most in four seconds.

| step, each with those above it | failed or over 1 s after the healing, small ring |
| --- | --- |
| A quiet cut-off side | 24.6%, after a cut of 30 s |
| The simulator tells nodes of their strain | 3.1%, after one of 45 s, as below |
| Ranges take turns; news is paced; no lookup of this node's place through a seed that the table knows | 0.57% |

**The second row mends the simulator, not the product.** The real driver tells its node how long it waits for a processor, so that it takes no queue for distance or for a full uplink. Simulated nodes were not told.
Their keys turned hot, and the ring stayed saturated for the whole cut. Both drivers now use one meter. The earlier figures of 14 to 45% had that error in them.

**Turns.** Every range moved within two seconds, to its returned owner, and again 6 s later to its best place. It now waits 6 to 18 s and moves once. The busiest second fell from 199 packets to 136.
The price is that readers guess wrong for longer. A get that met one non-member used to ask all of its guess and all of the roster, and now asks one more. That took reads from 29.5 a second to 27.6, against 17.3 when calm, which is less than we had hoped.
A returned node keeps its old records for 30 s, so the wait costs no copy.

## At 20,000 nodes

The first full run on 100 hosts had lost 3.4% after 23 of the 45 s, and was stopped. Two costs grow with the ring, and the small one had shown neither.

| packets a second from each node | first run | with the mend | mend |
| --- | --- | --- | --- |
| Word of hot keys | 10 to 31 | about 1 | None during a reunion. Wrong guesses add two fifths to the reads, which we take to be what made hundreds of keys seem hot. Readers still hear it from the members. |
| News of returns, with acknowledgements | 15 to 19 | 8 to 14 | 200 returns a second, and no acknowledgement that nobody awaits |

Together they gave 0.28%. They were not run apart. [The ring](../../docs/internals/ring.md#a-regions-return) has the final figures. That row is of `3b4f4b3`, and the others of `ff18f6f` with `8112b28`.
A second run of it, at those commits and with seed 1, had lost 0.34% after 30 of the 45 s, with that last second clean. Its end was not read.

## What failed on the way

- **One try for a cut-off node's news.** A node that was slow to learn of the healing dropped a subtree's news. It now passes on others' news as ever, and only keeps its own.
- **Pacing by datagrams.** One holds 80 returns in brief, but only 9 nodes that have restarted. A region's power cut would have taken minutes to tell. The pace counts nodes.
- **Counting a write's timeouts in one state.** An owner on this side refused it, which began the count anew.

## Running it

A run takes 13 minutes of 8 cores, and 25 GB. Two changes made it fit. The lock on the nodes' shared tables, at which threads idled for two fifths of a storm, is now in 256 parts.
And a generation of 1,024 round trips had just outgrown its hash table, so 896 halve a node's largest structure, by about 0.3 MB.

## Left

- The first seconds of a cut still cost the cut-off side up to 450 packets a second, until its poll ends. On shared hosts that slows the other side for some 20 s.
- A cut-off node still takes a third more CPU than a calm one.
- A reader could leave returned nodes out of its guess until the range's turn, which it can work out. That would save most of the extra reads.
