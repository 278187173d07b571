# Deleting the longer records of a mixed archive freed no space

**Found by** an independent test of storage, on real processes.

**How it showed.** Two thirds of a store's bytes were deleted, and it did not shrink.

**Cause.** A flush took each dead row to be of its table's mean length, here a sixth of the truth. So no merge was ever due.

**Fix.** It reads the dead row's block. For a removal it waits for the device. For an overwrite it reads only what is in memory, and otherwise guesses as before.

**Cost.** One short read in a flush for each row that is removed or overwritten. The node has usually just read that row.

**Test.** `removing_the_few_long_rows_among_many_short_ones_frees_their_room` (store).
