# A one-way cut just before a seal stops a range

- **Found by:** The simulator, in [the story of two cuts](two-cuts-in-a-row.md).
- **How it shows:** No node serves the range until the cut heals.
- **Cause:** The side that hears the seal must finish it, and is no quorum of the next roster. The other side never learns that it was chosen.
- **Fix:** A round of heartbeats before the seal made it rare. No order of steps was found that closes the window. The bug is open.
- **Test:** `known_issue_a_one_way_cut_just_before_a_seal_leaves_no_side_that_serves`, in crates/sim/tests/open_bugs/one_way_cuts.rs, marked as expected to fail.
