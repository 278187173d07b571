# An owner that takes its line for slow leaves a long write in doubt

- **Found by:** The simulator.
- **How it shows:** A put of 1 MiB ends unknown after under 3 s, with most of its time left.
- **Cause:** A slow owner waits only 1 s for its writes before it hands over (`make_way_if_slow`).
- **Fix:** A longer wait would hold every other write of the range behind a bad line. There was no time to try another way. The bug is open.
- **Test:** `known_issue_a_long_write_ends_unknown_when_its_owner_takes_its_line_for_slow`, in crates/sim/tests/open_bugs/lines.rs, marked as expected to fail.
