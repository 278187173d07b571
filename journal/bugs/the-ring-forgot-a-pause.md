# The ring forgot a pause that most members had run through

**Found by** an independent test that checked a record of clients' requests, on real processes, in 12 of 16 runs.

**How it showed.** A gateway with puts in hand was frozen for 1.8 s with its clocks, and so were most hosts. Two of the keys' three members ran on, and one of them crashed as the rest woke.
The gateway's process stayed stopped until newer puts had been acknowledged, after the deadline of its own. Its puts then undid them.

**Cause.** The survivor was one host ahead, so the median put it back. It stayed proven. The rule on late writes rests on a proven clock never going back, and its model had no event in which one did.

**Fix.** A step back is the taking up of another time, as a restart is. The member is proven again only if most members of each range vouch, and otherwise breaks the time there.
If most members ran, the first of them to lose its clock finds too few who are level with the laggards. A lone wild clock finds all its fellows level, and breaks nothing.

| option | verdict |
| --- | --- |
| Second a time on any other host's postmark, as the test's notes proposed | Not built. Two hosts may exchange no packet in 1.8 s. And a seconded time stands still, so the laggards pass it before a poll that waits for a dead peer has ended. |
| Break the time at every step back | Not built. One fast clock would void its ranges' writes every second or two, and the floor of the breaks would carry that to the whole ring. |
| **A step back needs vouchers** | Chosen. It adds no message and no field, so it needs no switch. |

## What went wrong on the way

- I first had the step ask for vouchers in a poll of its own. A clock at three times its rate stepped back in that poll too, and broke the time for want of an answer. The poll that outvotes a time now vouches as well.
- That mended the test's case, and a story with a deadline of 4 s still lost its put. A frozen member had become the orderer. The survivor's promise had told it the later time, and its next poll had dropped that as one host's word.
  The model had the orderer keep a promise's time for good. To pass over a later time now needs vouchers too, and the model fails without either clause.
- A later postmark held only the writes that were late when it was sent. It now runs on, since its sender may have stepped back. It also has no slack of its own: one seed added that half second to an unheeded step of 0.3 s.
- Steps of under 0.5 s add up, less the 2/13 by which slewed clocks may part. A clock that is over the limit vouches for nobody, or two that step back in turn would clear each other.

**Cost.** A calm ring pays nothing. Where a member's clock is outvoted while the range has no other quorum that is level, as beside a dead member of three, the writes in hand are refused, unapplied. The orderer may hold writes for 1 s first.

**Tests.** `ring_clock/forgotten_pauses.rs`, and `StepBack` in `crates/model/src/lateness.rs`, which is safe in 8,711,969 states. On real processes all 40 old puts were then refused, in five tries.

## A clause that lost its test

With this fix, the mutation run no longer caught `a-step-back-asks-the-fellows`: members that step back without asking each other now lose their proof and break the time, so the late write of its story is void anyway.
The clause still keeps writes going. Without it, puts were refused just after the thaw on 3 of 8 seeds, and with it on none. `members_that_ran_refuse_no_write_as_the_rest_thaw` now catches it. The older story is unchanged.
