# In a ring with no feed, an undo file revived later deletes

**Found by** reading.

**How it showed.** Until the ring required 0.4.0, a record that was put and deleted again after the diff came back.

**Cause.** Such a ring notes no deletions, so the lines had `if_absent`.

**Fix.** They have `if_absent_since` 0, which `import` compares and names, and doesn't send.

**Cost.** There, deleted records come back only with `--if-absent`.

**Test.** `an_undo_file_of_a_ring_with_no_feed_brings_records_back_only_if_told_to`.
