# A quorum that needs a slow disk refuses writes

**Open.** It is a regression from 0.4.0, and costs refusals.

- **Found by:** An independent test of the fixes to the core, on real processes.
- **How it shows:** Of three members, one is dead and one takes 1 s a sync. At 20 writes a second, two thirds get 503 if the third runs 0.3.0, and about 7% if it doesn't. With 0.4.0, none does.
- **Cause:** Not traced. By reading, rule 23 has a quorum answer a heartbeat before each write and sweep, and the slow member's answer waits for its syncs.
  With no old node, the suspects are the witness's sync, and [the longer waits for slow disks](a-slow-disk-passed-for-silence.md).
- **Fix:** None was tried. One must keep the syncs that a write waits for in turn within its deadline.
- **Test:** `known_issue_a_quorum_that_needs_a_slow_disk_refuses_writes_beside_an_old_member`, in crates/sim/tests/slow_disks.rs. The simulator shows nothing at 1 s a sync.
  At 1.5 s, 53 to 65 of 500 writes fail beside a live old member, and 19 if that is the dead one. It was not run on 0.4.0.
