# `GETDEL` still destroys a long value that a rival has just put

**Open.** No fix has been tried.

**Found by** an independent test of [the first fix](a-write-destroyed-the-value-it-could-not-return.md), on real processes.

**How it shows.** A key holds a short value. Between the port's read and its write, another client puts 1 MiB. `GETDEL` or `GETSET` destroys that
value, and answers `-UNKNOWN`. That took no fault, only lines of 1 Mbit/s and a round trip of 300 ms, and showed for 4 of 4 commands.

**Cause.** `Swap::WritingOverShort` sends the write with no condition on what was read, so that rivals can't starve it.

**A fix must** apply that write only while the old value is short or absent. A condition on the version that was read would do, at the cost of rivals taking turns.

**Test.** `known_issue_a_long_value_that_is_put_after_the_read_is_destroyed`, in crates/api/tests/old_values.rs.
