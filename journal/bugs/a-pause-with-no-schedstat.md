# With no `schedstat`, a pause counts as a restart

- **Found by:** Reading the rule that [tells a freeze from a stop](../decisions/a-pause-is-not-a-restart.md).
- **How it shows:** A node that was stopped for seconds begins a new run. Beside a dead minority, its range then stops.
- **Cause:** Nothing else explains a late nap there, so it is taken for a freeze of the machine.
- **Fix:** Taking it for a stop would let a restored machine vote. There was no time to try another sign. The bug is open.
- **Test:** `known_issue_with_no_schedstat_a_long_pause_counts_as_a_restart`, in crates/node/src/lost_time/sentinel.rs, marked as expected to fail.
