# Members whose wall clocks all leapt began their old writes

**Found by** an independent test of late writes, on real processes. 0.4.0 loses the same writes.

**How it showed.** Three members were paused for 13 s, one with 20 puts in hand. They woke with wall clocks that were already right. The puts began, and undid up to 18 newer ones.

**Cause.** A node whose wall clock leaps asks its fellows whether it has lost time. Their steady clocks had stood still too, so they cleared one another.

**Fix.** A leap counts as a mere setting only if a fellow vouches that has neither leapt nor slept. Otherwise the node [breaks the time](../decisions/one-rule-for-late-writes.md) for its ranges, and voids its own writes.
The break also stops attempts that were sent before the pause, and the writes of a gateway whose own wall clock shows nothing.

**Not chosen.** To void writes at every leap. The `clocks` scenario and `wall_clocks_that_are_only_set_*` demand that setting some clocks fails no request.

**Test.** `a_ring_that_wakes_with_leapt_wall_clocks_begins_no_write_from_before`.

**A false alarm.** Some old puts still got 204 after the fix. A trace showed that their entry node owned those keys, and had begun them before the pause.

**Cost.** If a node's wall clock is set over 2 s ahead together with those of all the fellows that it reaches, the writes in hand for its ranges are refused, as are those of the next 0.25 s. Its fences are void.
