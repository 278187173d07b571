# An overloaded gateway kept too much

**Found by** the run of 20,000 real members, on a build of this release that [takes more in a round](../decisions/the-protocols-thread-only-looks-packets-over.md).

**How it showed.** Past its limit a gateway served twice what 0.5.0 had, but gets by Redis waited 3 to 8 s. Connections were closed, and some writes ended unknown. 0.5.0 had refused the excess, at waits of about 1.2 s.

**Cause.** The full inbox had been the limit that refused. Without it the next was 131,072 requests in hand, which is over a second's work. Replies come in order, so each waited for the slowest before it.
By my reading those replies then filled the ports' memory, so the ports stopped reading and closed connections.

**Fix.** While sending or a processor holds a lane up, it takes no request once the gateway has as many as it served in the last 0.3 s, and 16,384 at least. A slow ring holds no lane up in that way, so it is met as before.

| tried | result |
| --- | --- |
| Smaller bursts of starts, with more packets allowed to wait | Worse among real members: 60,000 served of 68,000, against 68,000 |
| A fixed limit of 35,000, among real members | Still 4 to 5 s, and closed connections. So I shortened the period from 0.4 s. |
| A fixed limit of 20,000, there | Only refusals, and 46,000 to 63,000 served, against 76,000 to 81,000 |

| 130,000 offered to four cores among played members, twice in turn | served | gets' median, if most were served | closed connections; unknown writes |
| --- | --- | --- | --- |
| Before | 51,000; 91,000 | 4,606 ms in the second | 9 and 138; 416 and 394 |
| After | 67,000; 73,000 | 936; 1,002 ms | None |

**Cost.** Gets that wait together share reads, so a gateway that keeps fewer may serve a fifth less past its limit. **The rule itself has not run among real members.**
It leaves a line alone that the uplink holds up. In one step that followed an overload on a crowded machine, waits were 2 s for that reason.

**Test.** `node::lanes::tests::lanes_that_their_machine_holds_up_keep_only_what_they_have_lately_served`.
