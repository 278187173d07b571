# Restoring the same backups twice hid that they were old

**Found by** an independent test of quorums. Five restored members were found old, and the range refused. Restored again, they undid every later write.

**Cause.** A disk that is found old starts a new life. Fellows kept one mark for a node, so the new life's replaced the one that showed the backup to be old.

**Fix.** They keep a mark for each of a node's last four lives, and answer a pulse with that of the life which it shows. An inquiry counts only answers
that repeat its nonce, as any other pulse may be about another life. This also covers a crash between being found old and syncing the new life.

**Cost.** The same row holds several entries for a node. 0.2.0 reads it.

**Test.** `backups_that_are_restored_twice_are_found_old_twice` in `crates/sim/tests/old_disks.rs`.
