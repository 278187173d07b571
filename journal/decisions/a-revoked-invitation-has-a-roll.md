# A revoked invitation has a roll

**Problem.** An invitation and any past member's key make a node with no seed. [No node can tell it](../bugs/a-past-members-key-makes-new-nodes.md) from one that was admitted in time and has been away.

**Change.** That argument took for granted that the sleeper must stay. It need not: it holds nothing that the ring still counts on, and it can be let back in. So `revoke invitation` signs a roll of the nodes that it sees, and the rest are refused.
A refused node keeps its folder, and its status gives the command that enrols it.

| choice | why |
| --- | --- |
| The roll has every node whose invitation is unknown | A silent member of some roster may be needed. An ID on the wrong roll admits nobody. |
| No roll while a range has no quorum | Its members may be away and forgotten, and the node that was asked may be the one that is cut off. |
| Two walks | A node that is between two states in one is seen by the other. |
| Gateways come from each node's recent callers | The earlier objection was that no walk finds them. |
| Being left off is no shut-out | A node that is shut out leaves for good. |
| Enrolment is a notice of its own | As a second roll it could arrive before the first, and put every other node out. |
| Rolls begin at the switch | 0.4.1 neither heeds one nor names its callers. |

**Cost.** Volunteers who are off at that moment must be enrolled, or join afresh. `--keep-unseen` gives the old behaviour. A roll takes 17 bytes a node, in every node's notices. And as after any shut-out, every pair then shows credentials.

**Tests.** `a_past_members_key_makes_no_node_with_a_revoked_invitation`, which no longer asks that the sleeper stay unasked, and `crates/cli/tests/node/rolls.rs`.

## Stored admissions

A second reader proposed to store each admission, and to sign the roll from that list. That would keep the volunteers who are off. It was weighed, and not built.

| it needs | because |
| --- | --- |
| A hidden kind of record that can be listed by invitation | The reserved keys are too few for a key a node. On shared pages, 20,000 joins in 90 s would race for one conditional write. Listings, exports, counts and the feed would all have to pass the new kind over. |
| A task in every node and gateway that stores its own admission, once the ring serves | A seed can't: it must admit nodes to a ring that has yet to form, or waits for `recover`. |
| An order between each such write and the revocation | Or a node that was made with no seed stores itself through a member that has not heard. |
| A way to forget | Every node that ever joined would be on the roll, which takes 17 bytes of every node's notices, and holds 40,000. |

It would also keep every sleeper that a thief had started once. And nodes that have been off since before the upgrade would still be refused, so `--keep` would stay.
What it saves is one command for each volunteer who was off, whose status gives that command, and whose folder is kept meanwhile.
