# An emptied disk beside an excused seat

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** Of three copies, one is cut off for 30 s and another comes back with an empty disk. The range refuses requests, with all three up, until `recover`.
- **Cause:** An excused seat is blank, so one voter is left. Giving the vote back takes a seal, which takes a quorum. limits-that-stay.md says why the simple rule is unsafe.
- **Fix:** [What was tried](ranges-that-still-stop.md#attempts) is unsafe. The bug is open.
- **Test:** `known_issue_an_emptied_disk_beside_an_excused_seat_stops_the_range`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
