# `revoke` succeeded through a node that could tell nobody

**Found by** an independent test of the clients, on real processes.

**How it showed.** Through a gateway that was cut off, or shut out by a retirement, `revoke invitation` said that it "admits nobody new". 30 s later it admitted a node.

**Cause.** `/v1/announce` answered once that one node had saved the notice.

**Fix.** The node also asks its neighbours, and those that it has lost, until one's datagram shows the same digest of notices. After 6 s it answers 504 `unconfirmed`. Only a node that holds ranges
and knows of no other is excused. Every command that signs a notice goes this way.

**Cost.** A round trip. A node whose fellows have all died can't confirm a notice for an hour, unless it shuts them out; the notice is in force there all the same.
Two nodes that are cut off together still confirm each other's. [The excuse was too wide at first](revoke-through-a-node-that-is-cut-off.md).

**Test.** `a_revocation_that_no_ring_node_has_heard_is_not_reported_as_done`, in crates/cli/tests/node/invitations.rs.
