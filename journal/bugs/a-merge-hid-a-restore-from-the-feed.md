# A merge hid a restore from the feed

**Found by** two independent tests, of the feed and of the core.

**How it showed.** A ring was restored from backups, and some nodes left. A follower then got no `reread` for most of it, and kept 1,783 wrong keys.

**Cause.** Our own d5195595. Spans that merged took every era between theirs, to spare followers a reread. Two starts from one backup get names within 17 s of each other, so that took in the lost history's.

**Fix.** A range has one era, and a merge takes the later.

**Wrong guesses.** Keeping both names exactly is unsafe too: if only one span was restored, its lost cursor has the other's name. Nor does it help to wait until eras are old, as the follower may come later still.

**Cost.** After a power cut of a whole ring, the first merges each sent half of their span again. [That is mended](a-merge-voided-cursors.md).

**Test.** `a_restored_ring_is_sent_whole_though_its_ranges_have_merged`, which got 12 records of 20 before.
