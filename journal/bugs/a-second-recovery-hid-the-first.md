# A second recovery had the last copies deleted

**Found by** an independent test of [recoveries that read caches](../decisions/a-recovery-reads-caches.md), on real processes.

**How it showed.** A range was started empty while its former members were off. They came back while it again had no quorum, and `recover` ran again. They then deleted their caches: 116 of 210 records were set aside nowhere.

**Cause.** A node kept only the latest attempt that had read its spare copies, and took it to speak for every earlier recovery. Rosters and word name only the latest one, so nothing was left to show the first. A second `--intact`, or an attempt that was called off, hid it too.

**Fix.** An attempt speaks only for itself. Its call names the recoveries that its parties descend from. The node saves those, and any that it has heard of itself, unless they read it too.
Mending the merge alone would have left out intact recoveries, which read no spare copy. Setting aside at every second recovery needs no new field, but would keep former members from leaving after two power cuts.
Epochs can't be compared for equality: word gives the order's least epoch, and the roster's is up to 2^31 higher.

**Test.** `a_second_recovery_hides_no_first_that_passed_spare_copies_over`, with loose and cached copies, and both kinds of second recovery.

**Cost.** One more field in the roll call of a range that has been recovered before, and row 34 of the meta table. A node remembers 256 attempts, and past that sets aside too much.
