# Open: a past member's key makes new nodes with a revoked invitation

**Found by** reading. The test needs no changed program: it runs the past member as a seed that can't reach the ring.

**Cause.** A member is whoever has the ring's secret and a key that an invitation signed. Nothing records when, or that, it was admitted.

**Why it stays.** A plain revocation promises that the invitation's members stay. Take a node that this same seed admitted before the revocation, and that has been switched off since.
Its folder has just what the late one has: a random key, the invitation's signature and the secret. No rule can refuse one and keep the other, and folders of 0.3.0 and 0.4.0 must keep working.

| design, none of them built | why not |
| --- | --- |
| The revocation lists the nodes that stay | A walk misses gateways and nodes that are off. They would be shut out with no handover, as by [the retirement that fired late](a-failed-retirement-fired-later.md). |
| The seed signs each admission | The past member is a seed, and picks the date. Voiding its signatures expels all that it rightly admitted. |
| A new secret after each shut-out | It must be given to sleepers, so to the late node too. |
| A roll of admissions in the ring | It would work, for new invitations in a ring with no earlier release. But a join would then need a write, which a ring that is being founded or recovered can't take. |

None would stop a holder who made spare nodes before the revocation. `--shut-out-nodes` stops all of them, and `revoke node` no longer says that a plain revocation is enough.

**Test.** `known_issue_a_past_members_key_makes_no_node_with_a_revoked_invitation`, in crates/net/tests/transport/membership.rs. It also requires that the sleeper stays.
