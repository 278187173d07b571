# A remembered quiet hid a revert

**Found by** an independent test of [rule 24](a-reverted-member-proved-old-values.md), on real processes.

**How it showed.** A virtual machine stood still for a second, was saved just afterwards, and was later put back. It and a laggard served old values.

**Cause.** After an inquiry a node heeded no postmark for 2 s, and none from the same peer for a minute, so that a wrong clock could not hold it up. That came back with its memory.

**Fix.** An inquiry excuses only the lead that it was about, as measured on the node's steady clock. Any other opens a new one. Likewise, a member excuses an owner's lag only until it sees less.

**Cost.** A clock that keeps gaining brings on an inquiry for each half second that it gains.

**Tests.** `one_that_stood_still_just_before_its_snapshot_proves_no_old_value` and `one_lead_excuses_no_other`.
