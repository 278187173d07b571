# What is left on narrow lines in 0.5.1

Fourteen known issues share one cause: nothing bounds what is offered to a narrow line. [One has ended](../bugs/a-detour-outlasted-its-cut.md). This page has the traces of three more, and three attempts that were not kept.
All is simulated, unless it says otherwise. Real processes ran on a crowded machine.

## A cap on all open requests

A review proposed one second of the learned rate, at 800 bytes a request, and at least 64. Stuck ranges get half, and no room passes the cap.

| story | without | with |
| --- | --- | --- |
| Crushes behind relays: every calm seed under 3,200 that is crushed, with all hidden that can be | 1 of 157 fails | 2 of 157 |
| `day --seeds 0..4 --faults bare`: failed; failed or over 1 s | 20 of 24,811; 2.10% | The same run, as the cap is never met |

It was not kept. The crush had failed 6 of 160 when [it was last measured](../bugs/a-crush-behind-relays.md), so these seeds can no longer show a gain.

## A range whose writes fill its orderer's line

Nine nodes have 4 Mbit/s, and one range gets 250 puts of 500 bytes a second. This is worse than a move that does not end: **over three quarters of the puts fail,** where three copies of each would nearly fit the line.

| in the last 10 s of seed 0 | as it is | with a budget for retries |
| --- | --- | --- |
| Outcomes from the orderer, nearly all refusals | 14,108 | 4,836 |
| Its reports, to writers that look for it | 4,749 | 1,231 |
| Its accepts | 1,752 | 2,885 |
| Members that call themselves slow | 7 of 7 | 7 of 7 |
| Puts that fail in the last 45 s, in seeds 0 and 1 | Not counted. 88% of the answers in those 10 s were failures. | 86% and 81% |

The trace shows two loops.

- **Refusals fill the line.** Each put is sent about six times, and a refusal with no route starts a canvass.
- **Every member is found choked in turn.** A line of 4 Mbit/s has a budget under the 3.8 Mbit/s that counts as sound, and the load chokes whoever takes the range. Each verdict lasts five minutes.
  The last orderer then refuses for seconds at a time, by reading while it offers its range to others as slow. And slow members pass no accept on, so it sends all six copies itself.

The budget let an entry node with over 128 writes under way try one again ten times a second, and twice more for each that its orderer had served. With once for each it failed 87% and 77%, and with the cap too, 87% and 86%.
It ends the first loop, and the range still did not settle in any of those six runs. So it was not kept.

**To try next:** end the second loop first. An heir that chokes on the same load shows that the verdict before it was wrong. Then add the budget again.
No floor was found. Seven copies of that load are 7 Mbit/s, so some puts must be refused unless members pass them on.

## A flood leaves writes unknown

**The trace.** An orderer puts a write off several times, and then finds it expired. The entry node dates it anew, and sends it 45 ms before its deadline, though each refusal has taken 160 ms.
The real ports begin no write in its last second, and the simulator's clients have no such margin.

| the known issue's story, 8 seeds | seeds with unknown writes | such writes |
| --- | --- | --- |
| As it is | 2 | 21 |
| With the ports' margin | 0 | 0 |
| With no attempt unless twice its last refusal's time is left, and its copies' time | 0 | 0 |

Four real nodes on one processor, with 20,000 puts a second over Redis, had no unknown write in four floods without that rule, four with it, and four with the budget too. They served only 2,100 to 4,200 of 60,000.
Earlier floods had 186 to 814, so this does not show that the bug is gone. The rule was not kept, as no real run shows a gain.

## A few puts of a burst end unknown

That shows in 10 seeds of 120, for 22 of 36,000 puts. It is 7 with the ports' margin, and 9 with the rule above.

Two were traced. In each, the flooded orderer was replaced in mid-burst. In the one with the margin, it had proposed the put, and answered `Lost`. Its heir's line was just as full, so that put the write off until its deadline.
A write in doubt waits its turn among fresh ones, which could be refused at no harm.

**To try next:** an orderer whose tip has the write's note skips the test for room, or an attempt says that it is in doubt, and goes first.

## Not traced

| issue | what is known |
| --- | --- |
| `long_puts_that_meet` | Three puts of 1 MiB at seven copies are 18 MiB. Eight lines of 2 Mbit/s carry that in 9.4 s at best, of the 10. Only sending to a bare quorum first would leave room. |
| `pages_on_a_detour` | Pages now keep to their sender's line. The node between still has no cap on them. |
| `internet-bare-quorum`, and a cut beside a slow line | The simulated day above is at 2.10%, against a target of 2%, and 20 failed against none. It was not run on real processes again. [The last trace](steady-in-0.5.0.md#what-stops-the-rest) stands. |
| `internet-cut-half`, `internet-retries-narrow`, `internet-handoff-narrow`, `internet-orderers-replaced`, `flash_crowd`, `leaves_and_joins`, and the failures beside a quorum under everyday faults | Not run. The two with a busy range that changes its orderer on a full line may be the loops above. |
