# Orders through a node that was cut off skipped their guards

**Found by** an independent test of the operator's tools, on real processes, and by reading.

**How it showed.** Through a node whose line was down, `require-version 0.4.0` counted one node, exited 2, and later closed five of six. Two nodes that were cut off together confirmed each other's
`authority add` or `raise-replicas`, which exited 0. `require-version 0.3.0` claimed to have lowered the version.

**Cause.** The guard counted only the nodes that answered. An order was put in force first, and any one neighbour confirmed it.

**Fix.** `require-version` counts absent nodes as older, and refuses beside a range with no quorum, or a higher requirement. The node begins none of the three orders until it has read the log from
a quorum, and reports success once most of the log's keepers have it. A refused `authority add` leaves no folder that could pass for a spare key.
Revocations still take effect first, as they may be urgent, and say so when they fail.

**Not chosen.** Storing every order in the log. That needs a write, which a read-only node, a full ring, or a lone node that was just raised can't make.

**Cost.** A get and a lookup. While the log's range has no quorum, keys can't be added or copies raised.

**Tests.** `orders_through_two_nodes_that_are_cut_off_together_change_nothing` and `a_version_is_not_required_while_*`, in crates/cli/tests/node/orders.rs.

**Failed at first.** A full lone node could not be raised: a lookup names the nodes that would take a range, and that was none. The owner now stands in.
