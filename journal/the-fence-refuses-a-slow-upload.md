# The fence refuses a slow upload

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fence](writes-after-their-command.md).

**How it shows.** At 112 kbit/s, `put --timeout 120` of 280 KB uploads for 22 s, and exits 2 as overdue. Nothing is applied. Both earlier releases store it.

**Cause.** crates/client/src/http/fence.rs fixes the fence before the upload, allowing 32 KB a second. `--timeout` can only shorten it.

**A fix must** send again after such a refusal, with a fence as long as the upload took, up to `--timeout`.

**Test.** `test_a_slow_upload_is_stored_within_its_timeout`, in tests/test_known_issues.py.
