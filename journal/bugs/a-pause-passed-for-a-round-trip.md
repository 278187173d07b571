# A pause passed for a round trip

**Found by** the fault suite's `late-writes`: 1 of 156 runs, and 2 of 48 with twelve rings on eight cores.

**How it showed.** Just after a node woke, a get or a put through another node was refused after 3.5 to 3.9 s.

**Cause.** The woken node answered the pings that had waited for it, and each counted as a round trip of up to 2 s. One such sample takes the timeout to its longest, 2 s.
The get's log shows that it went to that node in a batch, which waits two timeouts, and that nobody else was asked before its deadline of 4 s.
The put left no such log. One resend after 2 s would explain it.

**Fix.** A round trip of over 0.5 s counts as a late reply does: for at most twice the timeout, and once in each timeout. A batch waits 2 s at most.

**Cost.** Timeouts take a few samples longer to follow a line that suddenly has a long queue.

**Test.** `the_answers_of_a_node_that_was_paused_leave_timeouts_short`, in crates/core/src/context/links.rs.
