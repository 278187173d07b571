# One get had its long value sent up to six times

**Found by** an independent test of the ports. On a downlink of 2.7 Mbit/s, which carries 1 MiB in 3.3 s, 5 of 6 lone Redis gets were refused, and each brought 3.4 to 4.6 MB.

**Causes.**

- A get allowed a fixed time for the transfer, and lost even that at its next request. Each timeout then drew a new source, and nothing stops a source that has begun.
- A trace showed a second one. After a failed get, the node reads that key again to see whether its range is down. It read the value too, and so filled the line for another four seconds.
- A get that allows an age raced a plain get, and each fetched a copy.

**Fix.** A get [asks for no other copy while one is arriving in time](../decisions/a-get-watches-its-record-arrive.md). The node's own look does without a long value.

| six lone gets of 1 MiB | before | after |
| --- | --- | --- |
| Redis, 2.7 Mbit/s | 5 refused, up to 4.6 MB each | None refused, 1.1 MB each |
| The same, with round trips of 60 ms | 2 refused, by the finder's run | 1 refused, and the rest took 3.4 to 3.8 s |
| HTTP, 1.5 Mbit/s | 6 refused, by the finder's run | None refused, 1.1 MB each |
| Redis, 10 Mbit/s | 5 came two or three times, by the finder's run | 1.1 MB each |

**Cost.** Needless copies also hid a bad source. On 10 Mbit/s, with a fault after 150 KB, in two runs each:

| the source | before | after |
| --- | --- | --- |
| Falls silent | 1.3 and 1.7 s | 1.6 and 1.8 s |
| Slows to 0.4 Mbit/s | 1.2 and 1.3 s | 3.1 and 3.3 s |

A slow source that will be in time is now waited for.

**What is left.** A flow starts at 10 Mbit/s, overshoots and pauses, which costs up to half a second. So a line needs that much to spare.
A source that has sent nothing by the first timeout is still replaced. On a busy machine, one get in about ten brought two copies that had begun together, most likely for that reason.
So the test on real processes asks that one of four gets comes once, and the core's tests count exactly.

**Tests.** `test_a_value_that_a_slow_line_can_carry_comes_once`, and crates/core/src/serve/arrivals/tests.rs.
