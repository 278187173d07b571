# Overload

This design was later replaced by [admitting by deadline](admitting-by-deadline.md) and [the send budget](send-budget.md).

## The problem

Every timer in the protocol resends, and the shortest is 25 ms. The fault suite offered five times a ring's capacity.

| limit | capacity | served under five times that | afterwards |
| --- | --- | --- | --- |
| One core for five nodes | 6,503 a second | about 1,070 a second; answers took 12 s | recovered |
| 10 Mbit/s uplinks, 20 ms | 5,171 a second | about 790 a second | still timing out 25 s later, at 300 requests a second |

The first design had only a cap of 16,384 requests in flight. That is many seconds of work, all of it with timers running.

## What was tried

1. **A window of what was lately finished.** Requests beyond it wait at the entry node, where they cost nothing and can
   be refused honestly. This cured the processor's case. It did not cure the uplink's: a second's worth of requests is
   far more than a router's queue holds, so packets were still dropped and resent.
2. **Across the internet, halve the window when an eighth of requests time out**, as TCP would, and grow it by half when
   almost none do.
3. **One budget for every resend**: 200 short messages a second, plus one for each success. A node whose requests all
   fail then resends about a twentieth of a home uplink, however many are open.

With all three, the uplink case sheds load and is healed 0.6 s after the flood ends.

A request counts against the window for two periods at most. Otherwise one range with no quorum, whose requests each
wait 10 s, would fill the window and take every other key down.

## Timeouts after a cut

The Redis port's deadline fell from 10 s to 4, and two fault scenarios began to fail: a second cut, about a second after the first had healed, stalled a few
requests for over 4 s (6 runs of 10). The first guess was the owner's 4 s wait for a quorum. Cutting that to 1.5 s did not cure it, and made owners give up behind
2 s syncs, so it was dropped. A trace showed timeouts of 2 s on loopback. A reply to a request that was sent again counts from the first copy, up to twice the timeout,
so that short timeouts can grow. When a cut heals, hundreds of such replies come at once, and each doubled it. Now one counts in each timeout.

`cut-one-way` still failed one run in seven, in its cut of four nodes from four. The owner's wait for a quorum was blamed again, but a trace showed gets that had timed out
32 times and been sent again once. Half of each node's requests had no quorum within reach, and their resends used up the budget. Any other request then got one resend in
16 timeouts, which on a busy machine is seconds. The budget was sized for a home uplink, and the 10 s deadline had hidden that. On one network a resend now costs a fiftieth
as much (`sim/tests/one_way_cuts.rs`). Across the internet the price is unchanged, so there a cut can still delay the resends of requests that have a quorum.

After both fixes the full form of `cut-one-way` still failed 2 runs of 26, each with one late get and an owner on the deaf side. Stopping beats to members that have been wholly
silent for 1.5 s passed 16 of 16, but at a lower load and with no test that showed its need, so it was not kept.
