# No seat is excused or renewed during a copy

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** A member that dies during a copy still counts after 30 s. If another then restarts, the range refuses requests until an operator comes. A member restarts while another is being copied to. Listings of that range, and so exports, are refused until the copy ends.
- **Cause:** An owner steers only while the members that have every record are a quorum. So a dead seat is not excused, and a restarted member is not seated again. A page of a listing needs such a quorum too.
- **Fix:** Listings after a restart are [mended](listings-during-a-copy.md). The dead seat is open: [what was weighed](ranges-that-still-stop.md).
- **Test:** `known_issue_no_seat_is_excused_during_a_copy`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
