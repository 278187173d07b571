# Nodes that shut down together forgot each other

**Found by** the simulator: seed 20270107227875, the one failure in 40,000 just before 511b090.

**How it showed.** The two nodes of a ring at R = 1 were restarted cleanly at about the same time, with no `--join`. Each was a ring of its own from then on.

**Cause.** A node whose last neighbour had said farewell saved an empty list of peers, so that the last node of a ring would not wait for those that had left.
A shutdown says farewell too. With more copies, the rosters still have the addresses.

**Fix.** The list is never emptied. The last node no longer needs that, as it [waits only 5 s](a-restarted-sole-copy-stops.md).

**Test.** `with_one_copy_two_nodes_that_shut_down_together_meet_again` in crates/sim/tests/sole_copies.rs.
