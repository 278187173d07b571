# A leave misses a roster behind a cut

- **Found by:** An independent test of recovery, on real processes.
- **How it shows:** `leave` on a node with an emptied disk can succeed while a range behind a cut still names it, if many nodes joined during the cut.
- **Cause:** The clearance stops at the first range with more than a window of hosts before the leaver, and the emptied disk has no seat to show.
- **Fix:** None was tried. The bug is open.
- **Test:** `known_issue_an_emptied_leaver_misses_a_roster_behind_a_cut`, in crates/sim/tests/known_issues.rs, is expected to fail.
