# A leave waits for full nodes

- **Found by:** An independent test of recovery, on real processes.
- **How it shows:** `leave` waits without end, and `status` names no problem, when the other nodes are too full to take its ranges or one has just died.
- **Cause:** A full node takes no ranges, but the refusal and the warning pass over only closed nodes.
- **Fix:** None was tried. The bug is open.
- **Test:** `known_issue_a_leave_waits_for_full_nodes`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
