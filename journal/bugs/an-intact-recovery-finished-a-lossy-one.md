# `recover --intact` finished a recovery that lost writes

**Found by** an independent test of [an earlier fix](an-abandoned-recovery-undid-writes.md), on real processes.

**How it showed.** Two stale members of five began a recovery, which was abandoned. A third returned with every write. `recover --intact` said that it loses nothing, and exited 0.
All 1,000 keys that were read had stale values, and the writes were set aside.

**Cause.** It finished any seal that it found, and the risk that it showed took no account of whose seal that was.

**Fix.** A member with a vote and a recovery's seal says so in its status. `check` and `recover` name it, and say that acknowledged writes are at risk, so `--intact` leaves the range alone.
The agent doesn't rest on that verdict: it counts no promise that shows such a seal.

**What stays.** A returning quorum still finishes a seal that it finds, as it may have been installed. The operator had agreed to that loss, and the writes are set aside.

**Cost.** A seal doesn't say which kind of recovery drew it. So an intact one that is cut short in its last round trip takes a full `recover` too. One more field in a status and in a check.

**Test.** `a_recovery_of_intact_ranges_leaves_a_half_recovered_one_alone` in crates/sim/tests/long_shots/abandoned.rs.
