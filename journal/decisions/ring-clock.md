# A clock that most hosts agree on

## The problem

- A gateway in qemu was paused for 30 s. Its `CLOCK_BOOTTIME` stood still, and 8 of 8 puts that had waited for it, four of them fenced, began 20 s late and undid newer values.
  The owner refused each once, and the gateway dated it anew from the reading in that refusal.
- A gateway's clock was slewed by a twelfth, which chrony does by default. A fence outlived its command, which had allowed 100 ms. Between nodes the allowance was a 64th.
- [The reading](../bugs/slow-clock-hid-a-late-write.md) cost nearly every write of a large ring a round trip.

The simulator had missed the first two: its paused nodes' clocks ran on, and its judge went by the entry node's clock.

## Options

Waits are p50 / p99 of writes in ms, at 3,000 simulated nodes on `wan.json`. Only the last option was built here; the second was a prototype.

| option | result |
| --- | --- |
| 0.3.0 | 344 / 674 |
| One keeper, the successor of ID 0, whose clock goes down a tree of three levels as bounds | 185 / 348, 60 B/s more for an idle node and up to 2.4 KB/s for a parent. Bounds were 0.5 s wide at the median and 1.4 s at worst, at a drift of 1/64. The real drift is ten times that, and a Redis write has 3 s. One paused or wild keeper unsettles every node, and each side of a cut needs an election. |
| The highest clock wins, and every packet carries it | It gives only a lower bound, and an owner needs an upper one. The worst of 20,000 clocks sets the pace for all, and each of its leaps refuses every write under way. |
| A refusal for lateness is final | 4 of the 8 puts still landed, and all would from a gateway with no earlier reading. |
| Every node's reading is gossiped | About 3 KB/s a node at 20,000 nodes, calculated |
| The nearest member vouches for a write | 212 / 505, modelled |
| Members refuse late accepts | They need the same reading. |
| The entry node fences a write before it gives up | A dead or cut-off one can't. |
| **Each node follows the median of a few random hosts** | 186 / 351. An idle node sends 550 B/s against 520, and the busiest 969 against 841. |

The median has no special node, and outvotes a wild clock. Its price is that its error is a working bound and no proof: it holds while most hosts'
clocks run. The keeper's bounds are proven, but only while no machine on the path to the keeper is paused, which is the fault to be mended.
[The design page](../../docs/internals/ring-clock.md) lists what it can't see.

Fences did not move to the ring's clock. They stay on the ports' clock, and the driver adds missed time to that. So the headers are unchanged, and
arrivals, pipelines and fences are all mended in one place. The core's own time has no missed time in it, or a reverted node's pulses would no longer give it away.
A command now shortens its fence by 2/13. To wait longer instead would have stretched every wait by the age of the oldest reading behind a balancer, up to 13 s.

## What failed on the way

- **Checks with packets of their own**, to a random peer every 4 s, took a ring at rest past its limit of 4.5 packets a second. They now join heartbeats, which also finds a pause in 1.5 s.
- **A node's clock was set by its first poll.** In a new ring whose wall clocks were minutes apart, pairs set different times, and the step that joined them refused a write.
  Waiting for one agreement left that in 1 of 768 new rings. They now wait for 2 s of agreement.
- **A reading kept for a minute** would lose 10 s to the real drift. It is kept for 6 s, so a mixed ring asks oftener.
- I took two stories of a leaver to fail for their wall clocks alone. They also needed the heir not to read from the leaver, which a tenth of a millisecond decided. Both are now staged.

## What an independent test found

**A paused member undid newer values.** In qemu, 11 fenced puts landed in 4 of 7 pauses of one ring, and 3 in one of 44 pauses of five others. The member was both entry node and owner,
so one stale clock dated and checked each write, and it had its range back before its next check. Writes to other owners hid that, as their refusals prompt a check.

| option | verdict |
| --- | --- |
| Each new ballot waits for a poll | A takeover would wait a second or more whenever the poll asked the dead owner. |
| **Each promise tells the time** | Chosen. Any quorum of promises has a member that took the newer write. It costs no message, and a wild time holds writes up only until a poll. None landed in 52 pauses; the simulator's story is the stronger evidence. |

The simulator's judge had excused every frozen owner, and now excuses only its old ballot. Its nodes also forgot the ring's time when they began a new run for lost time, which the driver does not.

**A step back gave held writes more time.** Where two sides 16 s apart settled on the earlier time, a write that was held for 15 s began late: in 3 of 150 reshuffles of that story.

| rule | reshuffles that fail, of 500 |
| --- | --- |
| Unsure for 5 s after the table grows. This was a guess, made before reading a trace. | 9 |
| Unsure for as long as the clock stepped back | 3; there the owner's side never stepped |
| **That, and for as long as a peer is ahead just after the table grows** | 0 |

Heeding a peer that is ahead at any time would let one wild clock cost a small ring a round trip for good.

**Left open here,** and [mended later](../bugs/pauses-that-the-ring-clock-missed.md): owners of 0.3.0, a pause of most hosts, and one before a clock is set.

## Cost

The question kept writes from dead owners. Without it, after 20 of 1,000 owners die, writes resume in 1.10 s at the median and 1.74 s at worst, against 0.89 and 1.35 (one seed).
Resending a write to several members is to win that back, and a date holds at any of them.

A write that reaches a machine between the end of its pause and its next check is refused with those that waited, as nothing tells them apart.

The core gains about 460 lines. The question stays, for a node that is unsure and for owners of 0.3.0.

## Tests

`crates/sim/tests/ring_clock/`. The simulator's `freeze` and `slew` faults, and `world/lateness.rs`, which judges every seed by the true time.
