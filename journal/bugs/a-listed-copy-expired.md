# A recovery went on after its listed copies had expired

> Superseded in part by [A recovery started a range empty beside its cached records](a-recovery-ignored-caches.md).

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A range moved to newcomers, which all died. `recover` listed the former members' loose copies, and the operator took 40 s to answer. It started the range empty, and exited 0.

**Cause.** A loose copy is purged 30 s after its range has moved away. The order checked only that each listed run still answered. It could not compare counts, as a status lists loose records only roughly.

**Fix.** A node remembers at which batch it last purged records of each span, and says so in the roll call. The order carries each disk's progress as the operator was shown it. A purge since then stops the recovery, and `recover` exits 4.
A roll call also puts the purge off, so the copies that are left outlast the command by 30 s.

**Test.** `a_recovery_does_not_go_on_once_the_loose_copies_*` in `long_shots/last_copies.rs`.

**Cost.** An optional field in the answer to a roll call. Nodes of 0.4.0 neither send nor read it.

**What is left.** The records are not saved. A former member purges them without asking whether their range still has a quorum, and no recovery reads its cache. Neither was tried.
