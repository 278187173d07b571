# The node closed a connection that held the only copies of values

**Found by** an independent test of the clients, on real processes.

**How it showed.** One client took 45 values of 1 MB with a pipeline of `GETDEL`, at 50 Mbit/s. Another asked for 38 more with `MGET`. The node closed the first connection to free memory, and all 45 were lost.

**Cause.** A swap checked for room when it began, but gets could strain the pool afterwards, and the oldest debtor was then closed whatever it held.

**Fix.** From a command that returns an old value until its replies have all gone, a connection is closed neither for memory nor for a newcomer.

**Cost.** A writer that reads none of those replies can keep their memory for 30 s, and others' large requests then wait or are refused. A stop still gives replies only a second.

**Test.** `a_connection_that_is_owed_old_values_is_not_closed_to_free_memory`, in crates/api/tests/old_values.rs.
