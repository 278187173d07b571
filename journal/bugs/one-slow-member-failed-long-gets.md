# One member's slow uplink failed long gets, and the gateway's line was blamed

> Superseded in part by [Two slow members passed for a full line](two-slow-members-passed-for-a-full-line.md).

**Found by** an independent test of [the wait for a long record](../decisions/a-get-watches-its-record-arrive.md), which caused it. Three members held values of 1 MiB, and one's uplink fell to 2.3 Mbit/s.
A gateway with no limit refused up to 12 of 20 Redis gets as `slow_line`, though either other member could send the value in 0.9 s. Release 0.5.0 served all.

**Cause.** Two rules left a gap. A second source was asked only if the copy would be late at 1.25 times its best rate. The refusal needed it only to be late, and never checked that a second source had been tried.

**Fix.** A get asks a second source once its copy would be late at nine tenths of its best rate. It says `slow_line` only after two sources have been sending together.

Nothing can stop a copy, so on a slow downlink a second one makes the first late. That decides when to ask:

| ask when | verdict |
| --- | --- |
| The copy needs over half of the time that is left, as the finder proposed | It brings back [the bug before](a-long-get-was-sent-six-times.md), on every downlink from 2.3 to about 3.5 Mbit/s. |
| It would be late at its best rate | In a trace, that rate foretold 3.40 s for a copy that took 3.63, as its flow paused once. So a gap would stay. |
| The node has seen its own line go faster | It is exact, but not for a node that has had no long value yet. Not built. |
| **It would be late at nine tenths of that rate** | Taken |

**Cost.** A downlink must have about a twentieth more speed than before, which is within the documented 3 Mbit/s for Redis and 1.1 for HTTP. Below that, a get is refused as `slow_line`.

**Tests.** `one_slow_source_fails_no_get_however_nearly_it_is_in_time` and the two after it, in crates/core/src/serve/arrivals/tests.rs.
On real processes, the finder's case now serves 20 of 20 gets by Redis and 16 of 16 over HTTP, and that of the earlier bug 6 of 6, with one copy each.
