# A get watches its record arrive

> Superseded in part by [One member's slow uplink failed long gets](../bugs/one-slow-member-failed-long-gets.md).

**Problem.** A get could not tell a long record that was on its way from one that was lost. So it [asked for more copies](../bugs/a-long-get-was-sent-six-times.md), and then [blamed the replicas](../bugs/a-slow-line-was-told-to-try-again.md).

**Design.** The receiver of flows already holds each unfinished message. It now reports those of 32 KiB or more with its reading of the uplink, and [a get goes by them](../../docs/internals/overload.md#long-values). No message changes.

| option | verdict |
| --- | --- |
| Keep the time that was allowed for the transfer | It assumes 4 Mbit/s. A slower line still gets copies, and a dead source costs 4 s. |
| A message that calls a copy off, or pieces that name their get | Exact, but a change of the protocol, which would wait for a switch. |
| Wait for as long as any bytes come | One member with a choked uplink would fail every get that chose it. |
| **Wait while the copy will be in time, and otherwise add sources while each adds speed** | Taken. A line that is too slow gets two copies, which is how it is told from a slow source. |

**Wrong at first.** The first build judged a copy by its mean rate, and failed the finder's case in 6 of 6 gets. A trace showed why: a flow brought 168 KB in its first second on a line of 320 KB/s, as it paused twice to drain its own queue.
That looked hopeless, and the second source then seemed to double the speed, so a third was asked. A copy is now judged by its best 0.2 s of the last 1.5 s. The refusal still goes by the mean of all that the line has brought.

**A message is known only by its sender, length and age.** Another get's record of the same length can pass for this one's, if it began within about a second of the request. That delays a retry by one transfer, and can't change an answer.

**The simulator** has no downlinks, and delivers messages whole. It reports nothing, so no seed changes, and none tests this. The core's own tests play the lines, and tests/test_slow_lines.py uses real processes.
