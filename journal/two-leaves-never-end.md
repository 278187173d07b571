# Two leaves at once never end

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** Two nodes run `leave` at the same moment in a ring that can spare only one. Both are accepted and neither ends.
- **Cause:** Hosts are counted once, when a leave begins, before news of the other has come. Each owner drops whichever leaver comes first in its roster, so neither is ever free of seats.
- **Fix:** None was tried. The bug is open.
- **Test:** `known_issue_two_leaves_at_once_never_end`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
