# `authority retire` waits for a node that is shut out

**Mended** by [a log in the ring](../decisions/revocations-in-the-ring.md). It came with [the guard for lost nodes](a-retirement-trusted-two-nodes-that-lagged.md).

**Found by** a test of that change on real processes, which followed the documented steps after a theft. It showed in 3 of 3 runs.

**How it shows.** After `revoke invitation ID --shut-out-nodes --now`, a first key is retired. Each later retirement exits 2, and asks to wait for a node of that invitation, until an hour after it was lost.
The first fails too if the node at `--node` has restarted. No data is lost.

**Cause.** A lost node is spared if it is shut out by its ID, or if the node at `--node` knows that its invitation is. Only a session holds a peer's invitation. A retirement or a restart clears the sessions, and a node that is shut out starts no new one.

**Way round.** `revoke node ID --now` for the node that the error names. Unlike `authority retire --now`, that keeps the guard for the others.

**Weighed, and not built.**

- Sparing every lost node once an invitation is shut out drops the guard for honest nodes.
- `revoke invitation` could also shut out each node that it lists by ID. But that list takes some invitations from other nodes' reports of writers, so a thief's node could have an honest one shut out for good.
- Keeping such sessions through a retirement doesn't help after a restart, or through a node that never met the lost one.

**To try.** Save the invitation of each peer that a notice shuts out, as seen in its own credential.

**Test.** `known_issue_a_retirement_waits_for_a_shut_out_node`, in `crates/cli/tests/node/authority.rs`. It also takes the way round.
