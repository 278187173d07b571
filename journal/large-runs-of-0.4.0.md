# The large runs of 0.4.0

## What one machine showed

`ringkeep-load bench wan --nodes 1000 --seconds 45` on 32 quiet virtual cores, in turn with release 0.3.0. One of that release's three runs was cut off at its limit of 240 s.

| | 0.3.0 | 4672ea5 |
| --- | --- | --- |
| Failed or over 1 s | 37 and 51% | 14, 25 and 39% |
| Packets that the median node sent a second | 102 and 114 | 89 to 103 |
| Seconds in which the emulation was late; by at most | all; 213 ms | all; 301 ms |
| The record | linearizable | linearizable |

I had expected a thousand nodes to fit. One thread sent all the machine's datagrams, it fell behind, and nodes then sent twice a calm ring's packets, which kept it behind.
So this measures the rig, and says that one machine can't show a thousand nodes' waits, let alone 20,000's.

## Questions that need more machines

| question | why one machine can't answer it | the smallest run |
| --- | --- | --- |
| Do two gateways, and then one, carry 68,000 requests a second into 20,000 peers, beside a follower? | With 100 peers a datagram carries many requests, and every table is in the processor's cache. With 20,000 neither holds, and in the simulator work takes no time. | 20,000 processes. 400 cores were 82% busy with them, and measured their own queues, so it takes 800. |
| Do the waits hold through `steady` and `rough` churn, a join storm, destroyed machines, and a region's cut and return? | The news of a cut grows with the square of the ring. Two collapses at this size had shown in no smaller one. | The same ring, straight afterwards |
| Does a power cut in the middle of the upgrade from 0.3.0 lose anything, with full-size ranges on real links? | A killed process keeps its page cache, and the simulator has no storage engine to convert. | Eight machines, so that seven copies have somewhere to move, and a client |

## Power cuts during the upgrade: nothing was lost

At 57e9de32, one run. Eight virtual machines of two cores, in three sites, held 800,000 records that release 0.3.0 had written. The links between sites had round trips of 100, 180 and 240 ms, 0.5% loss,
an MTU of 1,500, and 10 Mbit/s from each node to each other site. The load was `half`, at 300 requests a second. The preload and the read-back ran without those conditions.

| second | what happened |
| --- | --- |
| 10 to 25 | Three nodes were upgraded in turn. |
| 38 | Two more were, and within 2 s of their start all eight lost power, with their unsynced writes. |
| 45 | They came back, three of them still with 0.3.0. |
| 73 to 85 | Those three were upgraded. |
| 101 | `require-version 0.4.0` returned, and all eight lost power at once. They came back at 109. |

All 842,054 operations were linearizable, a read of every key included, and `check` found every range in step. Of the load's 42,054 requests 4,900 failed. All but 46 of those found their entry node down, or lost it.
