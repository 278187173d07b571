# A restore that was run again lost changes

**Found by** an independent test of backups. A restore of a whole export and a file of changes was interrupted in the second, and run again from the top.
The second import "carried on" past records that the first had just put back. Both exited 0.

**Cause.** A checkpoint says what was stored once, and was taken to say what the ring holds.

**Fix.** A resumed import gets each record that it had stored, and writes those that differ. These go through the same ledger as any line, so a key's last line
still wins. Ignoring checkpoints only for changes would have left every other import open to the same loss. The hash of the skipped input had no more use, and is gone.
`--restart` now keeps the checkpoint's note of writes that may still land.

**Cost.** Resuming reads the stored part back from the ring, and overwrites what others wrote to those keys in between, as a fresh import does.

**Test.** `a_restore_that_is_run_again_from_the_top_gives_the_same_ring`.
