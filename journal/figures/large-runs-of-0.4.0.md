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

## 20,000 processes: right answers, and waits that miss

At 22925762, one run, on 828 virtual cores for 20 minutes. [Its figures](#the-answers) stand beside the second run's. Forming took two and a half minutes, and the preload 100 s. No node crashed.
The load ran for 430 s: `rough` churn from 45 to 90 s, the joins from 105 to 165, three machines destroyed at 200, and the cut from 231 to 321.

| | calm | the cut, on the larger side | the 45 s after it | the next minute |
| --- | --- | --- | --- | --- |
| The median machine was busy, stolen time included | 60% | 90% | 88% | 70% |
| Machines at 90% or more | 3 of 97 | 36 of 71 | 37 of 97 | 7 of 97 |
| The emulation was late by at most: the median machine; the worst | 0; 359 ms | 225; 2,653 | 93; 1,695 | 17; 1,667 |

**The waits don't hold.** When calm, three full machines carry 3% of the nodes, which is enough to set a p99. So this run neither confirms nor refutes the simulator's 149 and 317 ms for writes.
The cut is the product's own: it sends the larger side from 60% to 90% busy, with a quarter fewer requests. Failures then fell only from 9.8% to 6.8% in 80 s. Release 0.2.0 served 96.5% there, against 92.3% now,
but on another day's machines. [Three machines were swamped, and retries kept them so](../bugs/a-cut-swamped-three-hosts.md).

After the healing, failed or slow requests fell from 19% to 4% within 50 s, and were at 1% when the load ended.

Two of the four collectors had not read back the destroyed machines' keys within the 50 s that I gave them, so 173,563 of 3.2 million written keys were not read again. Setting the machines' clocks by a collector's did not last: they were 132 ms apart by the end.

### Gateways don't carry the load

Offered 34,000 a second each, two gateways served 11,000 and 16,000. Offered 68,000 beside a follower, one served 13,000. The rest were refused.
The same build had carried 68,000 into 64 nodes on one machine, where a datagram holds many requests.

No thread was over half busy. Requests waited for the send budget, whose rate stood at 7 to 10 MB/s on a line of 125. In a further run of 14 s it stood at 56 MB/s for four seconds, was cut to 6.8, and then fell in steps to 3.1, one every two or three seconds.
The machine had 19% of its time stolen, and its kernel dropped 155,000 datagrams for want of buffer, beside 772,000 that it delivered. Which socket dropped them is not known.

So there are two things to trace. The first cut shows that only about 7 MB/s was getting through while the rate allowed 56. And once a limit is set, any three late pings cut it again, so a stall every few seconds keeps it falling.

## A second run: the questions

Both failures have since been traced and changed, on one machine. The cut's mend has run only in the simulator, at 1,600 nodes, and its rules apply only to rings of 1,500 or more, which one machine can't carry as processes.
The gateway's has run only into 42 nodes, with merging turned off.

1. Does a region's cut still send the rest's processors up by half, and fail requests?
2. Do the waits hold at this size when no machine is full? 400 real nodes on one machine now agree with the simulator. The first run's 800 cores left three machines full when calm, so this takes 1,000. That also eases the cut, so the first question goes by the rise in load and packets.
3. What does one gateway carry into 20,000 peers, and what stops it?

### The answers

At 72c1a8df, one run, of 21 minutes. [The last section](#the-second-run-against-the-targets) has its figures, and this table the first run's beside them. The load ran for 400 s: `rough` churn from 40 to 80 s, the joins from 95 to 155,
three machines destroyed at 160, and the cut from 190 to 280.

| | 22925762, on 800 cores | 72c1a8df, on 1,000 |
| --- | --- | --- |
| Gets; cold keys; writes, p50 / p99 | 165 / 446; 139 / 364; 185 / 521 | 167 / 368; 140 / 306; 190 / 376 |
| Failed or over 1 s: `steady`; `rough` | 0.17%; 0.41% | 0.088%; 0.14% |
| The joins: failed; p99 of gets | 331; 944 | 0; 497 |
| Failed as three machines were destroyed | 128 | 2 |
| Served in the cut, from 10 s on | 92.3% | 99.94% |
| The median machine was busy: calm; in the cut; after it | 60; 90; 88% | 44; 50; 58% |
| Packets that a node sent a second: calm; in the cut | about 60; 180 | 59; 60 |
| Failed or over 1 s in the 45 s after it; later | 15%; 1.7% | 1.8%; 0.012% |
| Bytes that a node sent a second: median, mean, busiest | 9,800, 12,800, 367,000 | 10,000, 12,900, 494,000 |
| Two gateways served; one | 27,000; 13,000 | 68,000; 43,000 |

1. **A cut no longer feeds on itself.** Packets stay at their calm rate. The extra cores will have helped too, but two machines were again nearly full, as the three that [set off the first collapse](../bugs/a-cut-swamped-three-hosts.md) were.
   Its first 11 s are still bad: 0.46% failed, and 17% failed or took over 1 s.
2. **The waits don't hold, and the question is only half answered,** since those two machines were full. The best stretch was the last 75 s, with none over 84%: gets took 166 / 325, and writes 187 / 351.
   The medians did not move with a quarter more cores, which counts against [busy machines](real-medians-at-20000.md) as their only cause. So real processes confirm the simulator at 400 nodes, and not at this size.
3. **One gateway serves 28,000 to 65,000 in any one second.** Its rate stayed at 89 MB/s or more, and no socket dropped a datagram, so both [traced limits](../decisions/a-datagram-for-each-message.md) are gone. At 34,000 a second it took 3.1 cores, or 91 µs a request,
   beside one for its load and the emulator. Offered 68,000, it refused while two cores were idle and no thread was full. What stops it there is not traced.

Before the two gateways' run, that one was offered 19,000, 34,000 and 49,000 a second for 10 s each, while its host took up to half of its time. It refused 8, 12 and 28%. The first were all in two seconds, as its rate rose from 20 MB/s.

**Slips.** That gateway's read-back had too small a window, and the collectors had no entry node of their own. Those held the machines for three more minutes.

### The second run against the targets

Its 32.5 million operations were linearizable, given 141 ms for the clocks, and every written key was read back. Waits are p50 / p99 in ms.

| while | target | measured |
| --- | --- | --- |
| `steady` churn: gets; cold keys alone | 140 / 265 | **167 / 368**; 140 / 306 |
| The same: writes | 160 / 330 | **190 / 376** |
| Failed or over 1 s: `steady`; `rough` | 0.002%; 0.03% | **0.088%; 0.14%**. Of those, 0 and 209 failed. |
| 2,000 joins in a minute: failed; p99 of gets | 0; 330 | 0; **497** |
| Three machines are destroyed: failed | | 2 of 2.0 million |
| A region of 33 machines is cut off: served from the rest, from 10 s on; p99 of gets | 99.9%; 400 | 99.94%; **576**. Before that, 17% failed or took over 1 s. |
| Failed or over 1 s in the 45 s after it heals; in the next 75 | 1%; 0.002% | **1.8%; 0.012%** |
| All requests through two gateways, for 10 s: failed; p99 of gets, of writes | 0; 220, 360 | 0; **666, 674**. After the first 3 s, **286, 384**. |
| Then through one, beside a follower: served a second | 68,000 | **43,000**. The rest were refused. |
| Bytes that a node sends a second: median, mean, busiest | 8,000, 10,000, 300,000 | **10,000, 12,900, 494,000** |
| Addresses that a node meets in 30 s: median, worst | 1,000, 3,000 | 924, **4,831** |
| The median node's CPU; resident memory | | 1.2% of a core; 34 MiB |

Each gateway shared its eight cores with its load and the emulator. The two-gateway row followed 40 s of other load on one of them. Requests that were lost with their own entry node are not counted.
