# A write met stop after stop while nodes restarted in turn

**Found by** CI on a fresh clone of 0.5.0. In `internet-rolling-restart`, one Redis put was refused after 2.75 s with "waited too long for this node".

**How it showed.** Of 40 short runs on a busy machine, 3 failed. Two had one and three such refusals. In the third, 98 requests failed within five seconds, while two nodes called themselves slow.
That one was not traced. It ran while builds filled the shared disk, with two scenarios' worth of nodes to each share of cores.

The nodes' logs had nothing on the refused writes, as they follow one request at a time. So the scenario was staged in the simulator: nine nodes, seven copies, an internet with loss, and 140 puts a second.
In 64 seeds, 73 of 222,639 writes took over 2 s, and 7 over 2.5 s. A Redis write has under 3 s to begin.

**Cause,** traced in one seed. No stop of a range was long: a bid took 115 ms at the median, a seal 110 to 340 ms, and the longest 1.1 s. But one write met them in a series.

| ms | what happened to it |
| --- | --- |
| 0 | It reaches an heir, whose predecessor is shutting down. The heir seals at once, to seat the node that has just restarted. |
| 1,190 | The seal ends, and the write is sent back for a date that names the epoch, as most members have lately been apart. |
| 1,490 | It is on its way again, but the heir has already handed over to a better place. |
| 2,270 | That orderer has sealed too, so the date names the epoch before, and is sent back again. |
| 2,790 | It is answered. |

Two things made the series. Each seal voided every date that named an epoch, which costs a far entry node a round trip. And the next step began sooner than that.

**Fix.**

- A date stays good through seals that keep the same members. Its allowance goes only by who they are. `strangers.rs` in the model checker has the rule. The orderer asks for such a date during the seal, and not after it.
- A range that takes writes serves for two timeouts, or 1 s at most, before a seal or handover that can wait. A repair, a shutdown and a slow orderer don't wait, and nor does a range with no writes.

Each row is 64 seeds, and about 222,000 writes. The pause was a fixed 0.7 s in these trials, and only seals that keep the members waited for it.

| trial | p99 in ms | over 1 s | over 1.5 s | over 2 s |
| --- | --- | --- | --- | --- |
| 0.5.0 | 998 | 2,210 | 325 | 73 |
| Dates outlast such seals | 925 | 1,562 | 153 | 23 |
| And are asked for during them (A) | 893 | 1,337 | 125 | 13 |
| A, and handovers wait | 878 | 1,237 | 109 | 7 |
| A, and seals wait | 840 | 855 | 37 | 1 |
| **A, and both wait (B)** | 817 | 726 | 22 | 0 |
| Both wait, and a seal waits for members that are being swept, without A | 870 | 952 | 40 | 6 |
| B, and that wait | 816 | 656 | 36 | 1 |
| And unacknowledged writes go again ahead of a seal | 785 | 521 | 11 | 0 |
| That last alone | 970 | 1,960 | 222 | 27 |

My first guess was the last row: a seal's digest overtakes writes that members pass on, and each difference costs two round trips. That is so, and it halves the seals that need a repair, but it is the smaller cause.
It was left out, as it adds a burst to a busy orderer's line. The wait for sweeps gained nothing that chance does not explain.

The pause was then widened to moves for joins and leaves. A seed of a storm had a write refused by seven seals in 7 s, which is the same fault.

**Test.** `no_write_meets_stop_after_stop_while_nodes_restart_in_turn`. A seed misses if any write takes 1.5 s. 10 of 128 did before the pause was widened, where 37 of 64 did in the trials' story.

**Cost.** Under writes, each step of a move, and a restarted member's new seat, can come up to 1 s later.
