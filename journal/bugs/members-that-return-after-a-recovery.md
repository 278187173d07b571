# Members that returned together served what a recovery had passed over

**Found by** an independent test of recovery.

**How it showed.** All three members of a range were off while it was recovered and written again. They were switched on together, with no cut, and gave
up to 36 old values before they heard of the new roster.

**Cause.** They were a quorum of their old roster, and asked only one another before they answered.

**Fix, in part.** A member that hears that a quorum of its roster has restarted announces the span to the next nodes on the ring. It waits a
second for word of a later roster, and takes that in before any request (`ask_for_later_rosters` in `replica/rollback/inquiry.rs`).

**An attempt that failed.** Waiting only when the node knew of successors outside the roster did nothing. Its fellows answer in the first round trip, before it has
confirmed any other successor.

**Two gaps in that fix,** both found by an independent test of it on real processes, and both losing acknowledged puts.

- *Members that were paused, not restarted,* opened no inquiry, and were a fresh quorum at once. Now a node that has not run for 4 s, less than any recovery takes,
  asks the ring about all its spans. So does one whose clock has leapt, if only fellows that slept too vouch for it. It stops asking once enough fellows have said that
  they were awake. The first form always waited a second, and `late-writes` then failed requests that had been sent to the woken node.
- *Hosts had joined since.* Newcomers choose the gap that the dead left, so the nodes that the old members knew had only fences there, and a fence gave no answer.
  Now a fence that is a recovery ahead answers `Recovered`, and the member goes blank. It can't answer with the usual `Fenced`: an owner of 0.2.0 would lift its next
  roster above it. A fence from before this release is not used, as `e25bc9c` joined fences of different spans.

Two first forms of these failed the simulator's stories. Asking after 3 s, and asking every known successor, left a starved ring of 1,600 with wrong neighbours.
Asking whenever a majority had restarted, though it was no quorum, delayed votes so that an owner swept an old disk, which then discredited the right one.

**What stays, and why.** Behind a cut, or if no node that knows of the recovery answers within that second, they still serve. No rule can prevent it. Take one world in which the rest of
the ring is dead after a power cut, and another in which it is cut off and has recovered the range. The three have the same disks and get the same messages in both.
Promise 9 has them serve in the first, so they serve in the second. What they acknowledge meanwhile is set aside when the cut heals.

**Cost.** A member votes a round trip later after a pause of 4 s, and a second later when a whole quorum was paused or restarted. One new message and one field, which 0.2.0 skips.

**Tests.** `members_that_return_together_hear_…`, `members_that_wake_together_hear_…`, `members_that_return_hear_of_a_recovery_though_…`, and for what stays,
`members_that_return_behind_a_cut_yield_…`, in crates/sim/tests/long_shots/orders.rs.
