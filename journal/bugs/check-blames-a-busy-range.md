# `check` calls a busy range out of step

- **Found by:** A [trial of `check` under load](../decisions/ring-check.md#digests-under-live-writes).
- **How it shows:** A sound range that takes hundreds of writes a second fails the check, with a note that writes kept changing it.
- **Cause:** Replicas are asked at different moments, and must show one digest in some of twelve looks.
- **Fix:** Comparing digests at an agreed write needs a change to the protocol, and was not tried. The bug is open.
- **Not chosen:** Passing a range whose digests all kept changing. A replica that lacks an old write changes with every new one too, so `check` would exit 0 on it.
- **Test:** `known_issue_check_calls_a_busy_range_out_of_step`, in crates/api/src/check/tests.rs, marked as expected to fail.
