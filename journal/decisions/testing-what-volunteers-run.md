# Testing what volunteers run

**Problem.** Volunteers run seven copies across an internet. One seed in fifteen drew that, mostly on fewer than seven nodes, and no fault scenario did.
On loopback there are no parcels and no budget, and ranges lie in ring order.

**Seeds.** Half now draw it, on 7 to 20 nodes. A seed sends about 30,000 packets, where it sent 14,000, so a campaign takes twice as long. None of 5,600 failed. Every mode and plight is still reached, but an excused seat in only 30 of 5,000 seeds.
The test of 300 seeds would miss that one time in six, so it now goes on until it has reached all, for 2,000 seeds at most.

**Scenarios.** 24 scripts run a second time, as `internet-*`, and nine of those are in the short suite. A flag for the whole suite was rejected, as many scripts stage a quorum of three.
All runs below were of 0.3.0's program, in the short form, three at once on three cores. None gave a wrong answer or lost a write.

| what failed | cause | change |
| --- | --- | --- |
| Every scenario, at its start | The judge demanded the next R hosts. Far nodes choose among 16, as promise 8 allows. | It allows that across an internet only. |
| `join-storm` was not healed in 30 s, in 3 of 10 runs | The judge's 112 lookups, one after another, took 24 s of them. | It asks all nodes at once. |
| `clocks` held 1,897 records, and read 1,860 | A former holder still had a span of 37, which was counted twice. | They are counted while no range moves. |
| `reboot` copied too much, and `cut-neighbours` flapped | A ring's first positions move its ranges for about a minute. | Those two wait for that first. |
| `handoff-kill-sender` had 11,867 requests refused | One owner's writes and its copy need over 10 Mbit/s (calculated). | Handoffs get uplinks of 100 Mbit/s. That [hid two bugs](../figures/checking-the-replaced-tests.md). |
| `join-storm` had up to 124 refused in 3 of 10 runs, and two handoffs up to 62 | Probably the crowd: up to 84 nodes on three cores. With three cores for each, 6 of 6 runs passed. | None. |

**`handoff-joiner-dies`** could pick the range across zero, which is two spans. The newcomer could be seated in the shorter before the kill, which then took two members of three.
It now takes the longest other range. The other handoffs still may take that one.

## CI

It took 31 minutes on 32 cores, ran one test program at a time, and stopped at the first failure. Builds and simulations now share all cores. The tests that go by a real clock then run in lanes,,
each on cores of its own, or in turn on under 24 cores. One crowd for everything was rejected, since starved nodes refuse requests, as above. cargo-nextest was not tried.

The first version ran the test programs side by side itself. That was dropped, though it is faster, because CI must run the command that the README gives.

In a fresh clone of 1631738 it took 15 min 42 s on 32 cores: 5 minutes for the builds and clauses, and 11 for `cargo test --workspace`. Its one failure was [the judge's](../bugs/writes-are-refused-as-a-cut-heals.md#the-range-with-no-holder-was-the-judges-mistake).
With that mended, the eight short scenarios across an internet passed 64 of 64 runs, at two cores each.
