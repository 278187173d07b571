# Which old disks no rule can tell

Four wrong answers were called impossible to mend. An independent test tried to refute each argument. Two of them hid bugs, one fell, and the rest are [limits](../../docs/promises.md#limits).

## A backup of a lone node

**The argument.** Its bytes and inputs are those of a lone node that restarts, which must serve with no operator.

| attempt | why it fails |
| --- | --- |
| Keep a count outside the folder, or go by the files' birth times | A snapshot of the disk brings those back too, and a move to another machine looks like a restore. |
| A count in a TPM | Many donated machines have none. The move again. |
| Have an operator confirm each start | A power cut would stop the archive until somebody comes. |
| Grow by export and import, into a new ring | The backup still answers at the clients' address. |
| Refuse a folder that `init` left long ago | A backup from one second after its first start is as empty. |

It stands while the backup meets no member. But the limit also said that a member stops it, and that was false: a backup that had resumed never asked again, and went on answering
beside a member that had joined later (simulated). It now doubts its disk again when it first has a neighbour. A question each second, beside its work, was tried first, and did not mend the story.

## A folder of a one-copy ring, from before its upgrade

Any intact neighbour vouched for it. On seven real nodes it gave 7 old values in 25 s beside one stranger. A host with two nodes, put back whole, gave 48, even after `raise-replicas 3`: they vouched for each other.

| rule | verdict |
| --- | --- |
| The next node must vouch | Placement may have passed it over, and one dead node would stop two ranges. |
| Every remembered node must answer | Nodes that have left are remembered for good. |
| **At most one node may be silent, and none if only its own host answers** | Chosen. The range grew onto two other hosts. Both real cases then gave no old value. |

A node counts as silent if it is a successor, or is remembered and lies where an answering node sees a range with no owner. So nodes that have left don't count.
The price is that a one-copy ring which is upgraded with two nodes off waits for one of them, or for `recover`, which keeps the others' records.
What stays is a backup whose informed members have all left, been replaced or joined later. A node that was off throughout the upgrade meets the same, and must serve. The raise ends that.

## Old disks that leap a fence of 0.2.0

**The argument.** It takes a quorum of old disks, and one is promised.

Checking each inherited fence against the ring's epochs would close this way, but the fence is not the cause. Three old disks behind a cut recruited nobody, and restarted ten times.
They reached epoch 15 against the live 10, and undid a put in 8 of 8 simulated seeds. Each step is what a true quorum must do behind a cut. Epochs from the wall clock don't help, as the old disks' seals are the later ones.
So it stands, as the limit on old disks. Its test now asserts that one old disk, beside emptied ones, leaps no such fence.

## A founder that is restored from its first day

**The argument.** It and its newcomers have the same bytes, and hear the same, as on the true first day.

That falls, since founding happens once and may need an input that no backup holds. `init` could leave a token in the machine's memory, which founding uses up. Without it, the operator would sign an order to found.
A founder that is moved, rebooted or put in a container after `init` needs a step that the released instructions lack, so it was [built only later](a-permit-to-found.md).
A shorter life for the first invitations would only narrow it.

## Found on the way

- A raise while 0.3.0 held only copies stopped their ranges at those nodes' upgrade: 29 of 100 keys, until `recover`. The command now waits for every upgrade.
- Peers in `state.json` kept the last node of a stored ring from standing alone after it lost its store, so `recover` failed. A lone node now forgets them.
- The simulator's stored rings kept the records of the copies that they had dropped, so no story had to move one. They now do.

The core gained about 70 lines and lost 15.

## A second order to found

[The permit](a-permit-to-found.md) leaves two cases: `ringkeep found` on a backup, and the original of a founder that was copied and founded elsewhere. An independent review tried to refute both, by reading alone.

**The argument.** Such a backup has the bytes and inputs of a true founder that was moved, and the original has those of one that was never copied. Both of those must found.

| attempt | why it fails |
| --- | --- |
| `found` first asks the ring | A first-day folder remembers nobody, and the ring may be behind a cut. |
| Record the founding beside the authority key | That is restored or copied too. |
| Admit only invitations that were made after the order | An operator who believes that this is the founder makes them. |
| The second order voids the first | No message need pass between the two machines, or their newcomers. Copying leaves no mark on the original. |
| Let the permit expire | A founder may wait days for a third host, and any life leaves a window. |
| `init` leaves no permit, so that every founding takes `found` | Run `found`, copy the folder and run it there: the same two permits. It only renames the first order. |

**It stands.** Each case takes two orders from the operator for one ring, and one order founds at most one archive, short of a snapshot with memory. `founder-second-archive` tests that the two never mix.
