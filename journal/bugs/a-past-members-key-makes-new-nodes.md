# A revoked invitation makes new nodes through a seed that is cut off

> Superseded by [A revoked invitation has a roll](../decisions/a-revoked-invitation-has-a-roll.md).

**Found by** reading. The seed may be an honest one, or a past member's folder that is kept from the ring.

**Cause.** A member is whoever has the ring's secret and a key that an invitation signed. Only its seed knows when it was admitted.

**Why no fix keeps every honest volunteer.** Take two histories. In both, seed S is cut off, S admits N, the invitation is revoked (or expires), and then N meets the ring.
In the first N joined before the revocation, and must stay. In the second it joined after, with both clocks set back, and must not.
No message crossed the cut, so every node's state is the same in both. So either S admits nobody while it is cut off, or one of the two is judged wrongly.
And a ring's last survivor can't tell itself from S, though `recover` needs it to admit new hosts.

| built and run | how it failed |
| --- | --- |
| A roll: after a revocation, a node accepts only those members of the invitation that it had met before. | It shut out the test's honest sleeper. |
| A seed that knows other members admits only if one of them answers. | A last survivor admitted nobody: `a_seed_whose_fellows_are_all_silent_still_admits`. A past member that remembered no peers still admitted. |

Not built: a roll that the authority signs. It would shut out the same sleeper, and every gateway, as no walk of the ring finds them. Yet 0.4.0's guide says that a plain revocation leaves them in.
Nor dating revocations, so that a late node leaves by itself. It binds no earlier release or edited key file, and lets a wrong clock expel a member.

`revoke invitation` lists the invitation's nodes each time that it is run. `revoke node` stops one, and `--shut-out-nodes` all.

**Test.** `known_issue_a_past_members_key_makes_no_node_with_a_revoked_invitation`, in crates/net/tests/transport/membership.rs. It also requires that the sleeper stays.
