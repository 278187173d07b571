# An accept that was passed on had no spare

**How it showed.** `gets_seldom_wait_for_a_throttled_owner` failed after [a change to stalls](writes-are-refused-as-a-cut-heals.md#one-ranges-stall-held-up-the-rest). It has three copies, and counts the seeds in which a get waits over 3 s.
That had been 3 of 600.

**Wrong guess.** That a throttled line needs the stall that covers all of an owner's ranges. I built one that does so whenever the members are heard. With the old rule put back the story missed as often, so the test had been passing on its seeds' luck.

| build | seeds that miss | the cut's story |
| --- | --- | --- |
| A stall for the owner, as before | 14 of 120 | 10 of 16 |
| One for each claim | 7 of 80 | 0 of 48 |
| Both, the first only while a majority is heard | 14 of 120 | 5 of 48 |
| **One for each claim, and the mend below** | 0 of 160 | |

**Cause.** A busy owner sends an accept to the nearer half of its members, and each passes it to one of the rest. Of three copies, the throttled member was the one direct receiver, so no other vote could come.
Nor did the owner send it again: the key's next state had overtaken it, and went the same way. The two sound members then disagreed for seconds, which a get must wait out.

**Mend.** An owner shares the sending only if a quorum is left without one member and the one that it serves. That rules out rosters of three and four. Those of five and seven are as they were.
An owner of three copies sends twice the bytes again, which was not timed.
