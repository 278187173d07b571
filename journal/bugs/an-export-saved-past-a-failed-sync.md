# An export carried on past bytes that never reached the disk

**Found by** an independent test of backups, on a disk that failed one write. The next run replaced the good backup with a damaged one.

**Cause.** After the failed sync, the export saved its progress on the way out. Linux reports a failure once, so that second sync succeeded.

**Fix.** After a failed write or sync no progress is saved, so the next run writes those bytes again.

**Test.** `no_progress_is_saved_past_a_failed_sync`.
