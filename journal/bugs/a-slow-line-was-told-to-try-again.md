# A value that no line could carry was told to try again

**Found by** reading, and then shown by an independent test of the ports. Through a gateway with a downlink of 0.7 Mbit/s, 10 of 10 gets of 1 MiB ended with "too few of the key's replicas answered in time; try again". The ring was healthy and idle.

**Cause.** A get that reached its deadline had one failure, whatever it lacked. The core saw a long message only once it was whole, so it could not tell a slow line from silence.

**Fix.** The transport now [shows what is arriving](../decisions/a-get-watches-its-record-arrive.md). A get whose answer is proven, and whose value would be late even with the line to itself and all of the request's time, ends as `slow_line`.
That comes in the last half second, since a port's own timer knows no cause.

| interface | says |
| --- | --- |
| HTTP, and a batch's item | 503 `slow_line`, with no `Retry-After`. It stays a 503, as another node can serve it, and clients of 0.5.0 turn to one only for that status. |
| Redis | `-LIMIT` |
| Commands | The cause and the cure, once the other nodes have been tried |
| Python | `RefusedError`, once every node has said so |

**Not taken.** Keeping the late record for the next try would serve it in the end, but holds megabytes for nobody, and a version that changes is never served.

**Cost.** A Python program that caught `UnavailableError` there now gets `RefusedError`.

**What is left.** A swap whose old value is too long for the line ends unknown, which is true of its write. A value that comes from a hub or by a detour still ends `unavailable`.

**Tests.** tests/test_slow_lines.py, and `a_line_that_is_too_slow_is_named_before_the_ports_timer_rings`. The finder's case passes at 0.7 and 1.8 Mbit/s.
