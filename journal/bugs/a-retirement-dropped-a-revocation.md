# `authority retire` undid a revocation that its node had yet to hear

**Found by** an independent test of the clients, on real processes.

**How it showed.** A gateway was shut out while one member was cut off. The old key was retired through that member, whose line mended during the command. Every node dropped the shut-out, and the gateway wrote again.

**Cause.** A retirement lists the key's notices that stay. The command read them before its walk, and the walk then vouched for a node that had caught up since.

**Fix.** It reads them after the walk, in which every node compares its notices with this one's, and after a neighbour has confirmed that the two agree. A notice that is signed with the old key after that is still void, as a thief's must be.

**Test.** `a_retirement_keeps_a_revocation_that_arrived_during_its_walk`, in crates/cli/tests/node/authority.rs.
