# In a large ring, an undo file skipped fresh deletes

**Found by** an independent test of the operator's tools.

**How it showed.** With 170 nodes, up to 102 of 2,000 records stayed deleted, and were said to have changed.

**Cause.** A cursor of over 128 steps is rounded down, so it lay before some of the deletes that were to be undone.

**Fix.** Before it lists, `diff --undo` reads the feed from the rounded cursor. A key whose deletion shows there gets that deletion's own tick.

**Cost.** One more round of polls, and memory for the IDs of those deletions. A resumed import still has the rounded cursor, and names such a key as one that may have changed.

**Test.** `an_undo_file_undoes_a_delete_that_a_rounded_cursor_lies_before`.
