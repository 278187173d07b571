# Beside a full disk, an undo file said that untouched keys had changed

**Found by** an independent test of the operator's tools.

**How it showed.** None of 200 records came back, 90 s after the diff.

**Cause.** A full disk makes the ring forget deletions within a minute. One refusal stands both for that and for a later delete, and the command worded both as a change.

**Fix.** The command reads the key back. Of a missing one it says that either may be so, and names the ways on: a new undo file, or `--if-absent`. To store it anyway would revive a later delete that is forgotten.

**Test.** `an_undo_file_claims_no_change_where_the_ring_cannot_tell`.
