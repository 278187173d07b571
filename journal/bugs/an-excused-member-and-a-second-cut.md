# An excused member and a second cut

- **Found by:** A reading of the documented limits against the promises.
- **How it shows:** A member that was cut off for 20 s has no vote until it is seated again, so a second cut straight after the first can stop a range though most copies reach each other.
- **Cause:** An excused seat is blank. If it voted, the other member could be an old disk that lacks what was written meanwhile.
- **Fix:** [What was tried](ranges-that-still-stop.md#attempts) is unsafe. The bug is open.
- **Test:** `known_issue_a_member_that_was_cut_off_makes_no_quorum_after_a_second_cut`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
