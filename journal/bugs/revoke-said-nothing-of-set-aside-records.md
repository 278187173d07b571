# `revoke` removed a node and said nothing of its set-aside records

**Found by** an independent test of the operator's tools.

**How it showed.** A node had set aside the last copies of a recovered range. `revoke node` exited 0, and the ring's warning went with the node. The records stayed in its folder, unknown.

**Cause.** Only the `leave` command looked for them.

**Fix.** `revoke` names each such node that it removes, and a node that leaves with such records says so in its log, however its leave began.

**Weighed and left.** Refusing, as `leave` does. A revocation may be urgent, its node may be unwilling, and it destroys no record.

**Cost.** One more field in `GET /v1/invitations`.

**Test.** `a_revocation_names_the_records_that_its_node_has_set_aside`, in crates/cli/tests/node/recovery.rs.
