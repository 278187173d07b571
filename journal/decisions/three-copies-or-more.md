# A ring of several members keeps three copies or more

**The problem.** Nine rows of the known issues came, wholly or in part, from rings of one or two copies. Three were wrong answers. With no minority to lose, no rule can tell an old disk
from a restarted one, so each fix only chose between a wrong answer and a stopped range. [One](../bugs/one-restarted-disk-was-a-quorum.md), [two](../bugs/a-restarted-sole-copy-stops.md) and [three](../bugs/a-pair-counted-a-blank-member.md) entries show that.

**The change.** Two copies are refused. One is for a lone node, which admits only gateways until its count is raised. A node whose ring has signed for under three copies keeps three
as soon as it knows of another member, and the usual seals grow each roster.

## How a stored ring gets there

| option | why not, or why |
| --- | --- |
| Run `raise-replicas 3` under 0.3.0, and open any other folder as a lost range | It works: 5,000 records outlived the first node, from one copy and from two. But volunteers upgrade unattended, and every range would stop until `recover`. |
| Refuse to start on such a folder | The same outage. It would also need 0.3.0 again, to do the raise. |
| Drop one copy altogether | One machine would need three processes of 25 to 30 MB, and three times the disk, for no more safety. |
| The founder signs the raise as it starts | The key may be in a safe, and no node is special. |
| **Each node takes such a ring for one of three copies** | No operator, and no new message for it. An owner of 0.3.0 goes on with its old count until it is upgraded. |

Such a range takes writes while it grows, on as few disks as it always did: at the default 1 MB/s, refusing them would cost over half an hour for each GB that a node holds.
On under three hosts it would never finish, so there it refuses them. A raised lone node refuses them too, as its operator has asked for three copies.

Admission could have gone by the signed count alone. A stored ring of two hosts could then not have been given its third. So the core tells the transport whether the ring is lone, and a gateway that is a seed refuses as well.

## An only copy that restarts

0.3.0 made it blank once more copies were signed. A lone node is now raised *before* it has company, so that rule would have sent every restart in between to `recover`.
Simply to believe the disk would let a backup of that time answer. Three clauses stand between, and a story in crates/sim/tests/few_copies.rs fails without each:

| clause | the story |
| --- | --- |
| A neighbour whose disk was just emptied vouches for none. | The backup returns beside two emptied members. |
| A node that holds the whole ring is old, if a neighbour knows an epoch that it never sealed. | The backup reaches only a member that joined long after. |
| An only copy that 0.3.0 seated is blank once three are signed, as before. | A backup from before the upgrade reaches only a stranger. |

The last story also lost a put's answer, on one seed. The node had no fellow to ask when the cut ended, was seated, and only then heard that its disk was old, which ended its run.
It now concludes that from the first word of a roster that followed its own without its seal.

A flag on the disk for "raised while seated" was weighed. The raise is saved in another file, so a crash between the two would have stopped the range. The seat's feature bit is written long before.
To wait for every remembered neighbour would stop the whole migration for one dead node.

**What stays, as a limit.** A backup from a range's time of one copy answers while it reaches no intact node that knows better. From before the raise and with no `--join`, its disk and inputs are those
of a lone node that restarts. From after it, and joined by a new node, they are those of a node that crashed while it waited. Both must serve.

## Measured

| what | result |
| --- | --- |
| A lone node is raised and grows, with up to six crashes in the middle of changes (simulated) | 1,500 of 1,500 seeds heal with no operator |
| Stored rings of 3 to 7 nodes and one or two copies, likewise | 1,500 of 1,500 |
| The same with no crash, and no request may fail | 1,500 of 1,500 |
| Six real nodes of 0.3.0 under load, upgraded in turn or at once, each killed twice (`migrate-*`) | 1,162,510 requests, none wrong; 387 failed |

**A wrong guess.** About 170 lines for sole copies and pairs were expected to go. Every migration passes through rosters of one and two, so their quorum rules and model scenarios stay.
What went is the last node of a shrunken ring, and rosters that grew only to shrink. The core gained about 255 lines and lost 100.
