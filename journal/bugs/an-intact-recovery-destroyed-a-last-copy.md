# A recovery that looked intact destroyed a last copy

**Found by** the simulator: `ringkeep-sim run 6845 --faults old-disk,revert,crash,cut,wipe,blackout,join,relabel,raise,twin,first-day`.

The holders of an acknowledged put came back as two blank members and an old disk that nobody noticed. A recovery replaced the last copy, on a blank member, and set nothing aside.

**Cause.** Only a recovery that may lose writes told its members to keep what it replaced. One that looks intact can rest on an old disk.

**Fix.** Every recovery tells them (`Claim::doubt_about`). The range still goes on from the older value; the newer one is now among the records set aside.

**Cost.** An intact recovery may set stale records aside too, which takes disk, and `status` then says so.

**Test.** `a_recovery_that_looks_intact_sets_a_blank_members_last_copy_aside` in `crates/sim/tests/old_disks.rs` replays the seed, so a change of the protocol can move it off this path.
