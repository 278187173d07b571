# `authority retire` trusted two nodes that lagged alike

**Partly open.**

**Found by** reading [the earlier fix](a-retirement-dropped-a-revocation.md), and shown by tests on real processes. They put the revocation into a killed node's key file, in place of a cut.

**How it shows.** The entry node and a neighbour both lack a revocation, so they agree. The retirement leaves it out, the command exits 0, and the node that holds it drops it.

| the node that holds it | state |
| --- | --- |
| is silent, and the ring still names it | fixed |
| is silent, and the ring has replaced it, which took about 12 s in a ring of four | open |
| came back in the last 2 s, and itself lacks a notice that the others have | open; it showed in 2 of 2 runs |

**Cause.** One neighbour's word says nothing of the rest. The walk went on without silent nodes if their invitations were known. Two nodes that each lack something wait 2 s before they exchange whole lists, and the walk does not wait for that.

**Fix.** The command refuses while the walk finds any node silent.

**Cost.** With a node down, a retirement waits until it is back or replaced, or takes `--now`.

**To try.** For the third row, have the check report each node whose digest of notices differs from the entry node's, and refuse on those too. The command can't see that by itself.
For the second, no walk can help: revocations would have to outlive their key's retirement, which lets a thief's stand too, or be confirmed by more than two nodes.

**Tests.** `a_retirement_waits_for_a_silent_node_that_may_hold_a_revocation`, and `known_issue_a_retirement_drops_a_revocation_that_only_a_forgotten_node_holds` for the second row, in `crates/cli/tests/node/authority.rs`. The third is a race, and has none.
