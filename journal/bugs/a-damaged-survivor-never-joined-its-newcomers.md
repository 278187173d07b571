# A damaged survivor never joined its newcomers

**Found by** a trial of the second salvage on real processes. 0.4.0 has it too.

**How it showed.** Two of three nodes were lost, and the third was damaged. Two newcomers joined through it, and formed a ring without it.
`recover` through the survivor asked for three hosts, however many were added.

**Cause.** A node that holds nothing joined a caller's ring only if it had no seeds at all. This one remembered its dead peers.

**Fix.** Any node with no ring pings back the last one that pinged it, and joins its ring.

**A miss.** A simulated story of it passed without the fix, which was not traced. So the test uses real processes.

**Test.** `a_damaged_node_whose_peers_are_all_gone_is_recovered_with_the_newcomers_that_call_it`.
