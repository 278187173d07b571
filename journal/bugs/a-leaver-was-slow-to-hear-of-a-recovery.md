# A leaver was slow to hear of a recovery

**Found by** seed 272 of the simulator, once a change of the lanes had reshuffled it.

**How it showed.** Three newcomers were leaving while their ranges had no quorum. Thirty seconds after `recover`, they had not gone.

**Cause.** A leaver asks each range whether it has a seat there. Only one round in four asks every node, and the rest ask the members that have yet to vouch for the roster that it knows. Those were dead.
After a long wait, rounds are 8 s apart, so it took up to 32 s to ask anyone who knew the new roster.

**Fix.** At that pace, every second round asks all.

**Cost.** A leave that has waited 16 s for a range asks the nodes around it twice as often.

**Test.** `leaving::a_leave_that_has_long_waited_for_a_range_ends_soon_after_its_recovery`.
