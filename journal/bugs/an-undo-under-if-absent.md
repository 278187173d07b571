# `import --if-absent` of an undo file counted missing keys as existing

**Found by** an independent test of backups. Records that were deleted after the `diff` were not brought back, and were reported as existing.

**Cause.** Such a line was sent with both its `if_version` and `if_absent`, which never hold together, and every failed condition counted as a key that exists.

**Fix.** Under `--if-absent` a line's own condition is dropped. A put that was sent again, and finds its own value, no longer counts as existing either.

**Test.** `an_undo_under_if_absent_brings_back_what_was_deleted_after_the_diff`.
