# Members that returned together served what a recovery had passed over

**Found by** an independent test of recovery.

**How it showed.** All three members of a range were off while it was recovered and written again. They were switched on together, with no cut, and gave
up to 36 old values before they heard of the new roster.

**Cause.** They were a quorum of their old roster, and asked only one another before they answered.

**Fix, in part.** A member that has heard a majority of its roster, and no run that the roster names, announces the span to the next nodes on the ring. It waits a
second for word of a later roster, and takes that in before any request (`ask_for_later_rosters` in `replica/rollback/inquiry.rs`).

**An attempt that failed.** Waiting only when the node knew of successors outside the roster did nothing. Its fellows answer in the first round trip, before it has
confirmed any other successor.

**What stays, and why.** Behind a cut, or if no other node answers within that second, they still serve. No rule can prevent it. Take one world in which the rest of
the ring is dead after a power cut, and another in which it is cut off and has recovered the range. The three have the same disks and get the same messages in both.
Promise 9 has them serve in the first, so they serve in the second. What they acknowledge meanwhile is set aside when the cut heals.

**Cost.** A range whose members have all restarted serves one second later.

**Tests.** `members_that_return_together_hear_of_a_recovery_before_they_serve`, and for what stays,
`known_issue_members_that_return_behind_a_cut_serve_what_a_recovery_passed_over`, in crates/sim/tests/long_shots/orders.rs.
