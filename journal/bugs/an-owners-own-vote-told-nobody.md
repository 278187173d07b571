# An owner's own vote told nobody

**Found by** an independent test of [rule 24](a-reverted-member-proved-old-values.md), on real processes.

**How it showed.** An owner went off just after a put, and was put back to before it. It asked its fellows, was cleared, and served the old value with a laggard.

**Cause.** Its accepts leave before its own sync, and its vote goes to itself, so no fellow knew of its last batch. The audit that would have shown the put came before its writes and listings, but not before its reports.

**Fix.** The audit is now part of the inquiry, which holds everything. That made the 2 s of rule 23 after an inquiry needless, and they are gone.

**Not chosen.** To end the run whenever most fellows' clocks lead would close this and [the restarted owner](a-restarted-owner-cleared-a-reverted-member.md) with one rule.
But a machine that stood still for a second beside a dead fellow would then stop its ranges until an operator came, [as a step of the clock once did](a-clock-step-ended-a-quorum.md).

**Test.** `a_reverted_owner_proves_no_old_value_though_nobody_heard_of_its_last_batch`.
