# Long puts fail when they meet on narrow lines

- **Found by:** A [measurement of long values](../decisions/long-values.md#what-is-left).
- **How it shows:** On uplinks of 2 Mbit/s one put of 1 MiB succeeds. Of three at once, one ends unknown and two are refused.
- **Cause:** One copy takes half of the deadline, and the chains share their members.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `known_issue_long_puts_that_meet_on_narrow_lines_fail`, in crates/sim/tests/open_bugs/lines.rs, marked as expected to fail.
  The wait behind a long value of the same key has no test. In the simulator a delete beside such a put took about 0.1 s, whether the narrow lines were the owner's, the members' or all.
  It took 5 s only when it asked for the value that it replaced.
