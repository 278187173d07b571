# A gateway restarted at each step of its wall clock

**Found by** an independent test of requests. Four steps forward began four new runs, and 27 of 2,000 puts failed or ended unknown.

**Cause.** A leap of the wall clock may follow a restore, so a peer's steady clock must vouch for the node. Only fellows were asked, and a gateway has none.

**Fix.** A node that holds nothing already measures three successors' clocks, for postmarks from its future. They now judge a leap too, by the same rule as fellows.

**Tests.** `a_step_of_a_gateways_wall_clock_ends_no_run_and_no_write`, and `a_gateway_whose_wall_clock_is_put_right_after_a_freeze_begins_a_new_run`. On real processes there was no new run, and all 2,000 puts were saved, in five runs of five.

**Cost.** Requests wait for a round trip, or 1 s if a successor is silent.
