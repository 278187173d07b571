# A woken node refused a connection's new writes, for a backlog that had held nobody back

**Found by** the fault suite's `late-writes`, on a busy machine: 2 of 16 runs at 2b156e2, and 12 of 30 later.

**How it showed.** For two seconds after a pause, every write on one Redis connection was refused, and the connection was then closed.

**Wrong guesses.** The node's new wait after a pause, which only made it commoner; and admission. No refusal came from the core.

**Cause.** An overdue backlog of 4 KiB stops a connection's dates, since a full socket may be holding older writes back at the sender. The scenario leaves
4 to 8 KB there, in a socket with room for 64.

**Fix.** The node asks the kernel what window it last advertised, before a read can reopen it. A backlog under half of that held nobody back.
Before Linux 6.2 the field is zero, which leaves the old rule.

**The test was wrong too.** 4 of 48 runs still failed one write, sent after the signal to continue but before the node had run. No node can tell that from one that was sent
during the pause. A pause ends at the signal, and the suite excuses only this: a refusal of a write that was sent before both ports had answered, with a second at most for each.
The kernel's own stamps would not help, since it gives bytes that it has merged the time of the latest.

**Test.** `a_backlog_stops_a_connections_dates_only_if_it_may_have_held_the_sender_back`, in crates/api/src/arrival.rs.
