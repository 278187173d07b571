# An undo file revived a later delete

**Found by** an independent test of the archivist's commands.

**How it showed.** It brought back a record that was deleted after the diff.

**Cause.** `if_absent` holds again after any delete.

**Fix.** `diff --undo` takes a cursor first, and writes `if_absent_since`.

**Cost.** Such a line lapses once the ring forgets deletions of that age. A ring with no feed still gets `if_absent`.

**Test.** `crates/cli/tests/client/later_edits.rs`.
