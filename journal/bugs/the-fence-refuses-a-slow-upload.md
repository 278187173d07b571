# The fence refused a slow upload

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fence](writes-after-their-command.md).

**How it shows.** At 112 kbit/s, `put --timeout 120` of 280 KB uploads for 22 s, and exits 2 as overdue. Nothing is applied. Both earlier releases store it.

**Cause.** The fence is fixed before the upload, and allowed 32 KB a second. `--timeout` could only shorten it.

**Fix.** A long write that is refused as overdue is sent again, with twice the time that it took, up to `--timeout`. To give every long write the whole `--timeout` would make each unanswered one that long to wait out.

**Cost.** On such a line the value goes up twice.

**Test.** `an_upload_that_outlasts_its_fence_is_given_a_longer_one`, in `crates/cli/tests/client/late_writes.rs`.
