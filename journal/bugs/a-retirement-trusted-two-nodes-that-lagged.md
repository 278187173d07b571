# `authority retire` trusted two nodes that lagged alike

This guard was replaced by [a log in the ring](../decisions/revocations-in-the-ring.md).

**Found by** reading [the earlier fix](a-retirement-dropped-a-revocation.md), and shown by tests on real processes. They put the revocation into a killed node's key file, in place of a cut.

**How it shows.** The entry node and a neighbour both lack a revocation, so they agree. The retirement leaves it out, the command exits 0, and the node that holds it drops it.

| the node that holds it | state |
| --- | --- |
| is silent, and the ring still names it | fixed |
| is silent, and the ring has replaced it, which took about 12 s in a ring of four | fixed for as long as the ring lists it as lost |
| is forgotten, after an hour or a restart of all the others | open |
| came back in the last 2 s, and itself lacks a notice that the others have | fixed |

**Cause.** One neighbour's word says nothing of the rest. The walk went on without silent nodes if their invitations were known. Two nodes that each lack something wait 2 s before they exchange whole lists, and the walk does not wait for that.

**Fix.** The command refuses while the walk finds any node silent. The walk also lists, in `notices_in_doubt`, each node whose last datagram showed other notices, and each that was lost in the last hour.
The command walks again for 5 s while that list has a node that is not shut out, and then refuses. A ring with churn always has such a node, so `--now` waits as long before it goes on.

**Cost.** For an hour after a node goes down, a retirement waits until it is back, or takes `--now`. `/v1/check` has one more field.

**Why the rest stays.** Once no node in reach knows of the revocation or of its holder, the ring is in the same state as one that never had either, so a retirement that ever succeeds there succeeds here.
When the holder returns, its notice bears the same signature as one that a thief makes after the retirement. To accept it is to let a retired key shut out the whole ring.

**Tests.** `a_retirement_waits_for_*`, one for each fixed row, `a_retirement_with_now_*`, and `known_issue_a_retirement_drops_a_revocation_that_only_a_forgotten_node_holds`, in `crates/cli/tests/node/authority.rs`.
