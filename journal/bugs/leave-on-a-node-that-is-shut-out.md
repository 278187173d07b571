# `leave` on a node that was shut out blamed the ring

**Found by** an independent test of the commands.

**Cause.** Such a node hears nobody, so the protocol said to add hosts, or that it had not reached the ring.

**Fix.** The driver answers that the node is shut out, and to keep its folder.

**Test.** `leave_on_a_node_that_is_shut_out_says_so`, in crates/cli/tests/node/orders.rs.
