# A restore that was run again lost changes

**Found by** an independent test of backups. A restore of a whole export and a file of changes was interrupted in the second, and run again from the top.
The second import "carried on" past records that the first had just put back. Both exited 0.

**Cause.** A checkpoint says what was stored once, and was taken to say what the ring holds.

**Fix.** A resumed import compares each record that it had stored with the ring. At first it wrote those that differ, which [undid later writes](a-resumed-import-undoes-later-writes.md); that page has the present rule.
Ignoring checkpoints only for changes would have left every other import open to the same loss. `--restart` now keeps the checkpoint's note of writes that may still land.

**Cost.** Resuming reads the stored part back from the ring.

**Test.** `a_restore_that_is_run_again_from_the_top_gives_the_same_ring`.
