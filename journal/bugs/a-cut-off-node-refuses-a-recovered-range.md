# A cut-off node refuses a range that was recovered on its side

> [Mended](known-issues-that-had-no-test.md).

- **Found by:** Reading the rules for a cut in a large ring.
- **How it shows:** The recovered range serves through its owner, and some other nodes of that side refuse it.
- **Cause:** A cut-off node keeps its table, and gives a request up unless most of the members that the table suggests answer (`is_out_of_reach`).
- **Tried:** A get that had met no member waited for one lookup before it gave up, within the budget for digs. The story then passed. But a key beyond the cut was no longer refused within a second (`the_smaller_side_of_a_cut_refuses_*`), so that was undone. The bug is open.
  A lookup that goes on after the refusal, so that a retry finds the range, is left to try.
- **Test:** `known_issue_a_cut_off_node_refuses_a_range_that_was_recovered_on_its_side`, in crates/sim/tests/open_bugs/one_way_cuts.rs, marked as expected to fail. Seven seeds of eight show it, and it tries five.
