# `revoke` shut out nodes that a range needed

**Found by** an independent test of access control, in two forms.

**How it showed.** `revoke node` shut out a node that a range with no quorum was waiting for, and exited 0. Of 40 records, the 20 that
only that node still had were gone. `revoke invitation --shut-out-nodes`, through a node that reached the invitation's nodes only by
relay, shut out four of seven live nodes within 0.3 s. A third form lost nothing: a neighbour on a slow line kept `revoke node` waiting for ever.

**Cause.** There were two tests for "no range depends on it", and each took what it could not see for absent. One read the statuses
of the node's two ring neighbours. Placement skips neighbours that share a host, and at R = 1 they hold nothing of the node's.
The other read the walk's list of revoked nodes, which has only those whose credentials the entry node has seen itself.

**Fix.** One test, `find_obstacle`, for both commands. It walks the whole ring. It waits while any range has no quorum, while anyone names
the node, and, for an invitation, while any named node's invitation is unknown. The timeout says which of these held.

**Considered and left.** A status could carry its node's invitation, so that a node behind a relay need not be waited for. Nodes of 0.2.0
would still not say, and another `--node` does the same.

**Cost.** `revoke node` walks the ring once the node has gone from it. A range that is down anywhere holds it back, until `--now` is given.

**Tests.** `a_stopped_node_that_has_the_only_copy_is_not_shut_out` and
`an_invitation_is_not_shut_out_while_a_roster_names_a_node_that_may_have_joined_with_it`, in crates/cli/tests/node/leaving.rs.
