# A sole copy that restarts stops its range

**Found by** an independent test of quorums on real processes, and ten seeds of the simulator. The range refuses requests until `ringkeep recover`; no write was lost.

## Fixed: the last node at R = 1

**Cause.** A restarted node waited for any node that it remembered or was told to join. After a recovery, or a leave that ended while it was down, those never answer.

**Fix.** A node that holds the whole ring by itself gives the peers that it remembers 5 s, and then serves in the same epoch (`is_last_node` in `replica/rollback`).

**Half of it was undone.** The first form gave up on `--join` too. An independent test then restored a backup of a last node behind a cut, with `--join`, and got 60 old values
where the code before had refused. A wrong answer is worse than a wait, so a node that is told to join waits again.

**Cost.** A backup from a time when a node held the whole ring answers until a peer reaches it. That was already so if the backup remembered no node.

**Tests.** The `with_one_copy_*` stories in crates/sim/tests/sole_copies.rs.

## Open: a sole copy in a ring that keeps more

A lone founder at R = 2, a recovery's lone survivor, and a node that is down while R is raised from 1 each have a twin story, in which every node has the same disk and hears the same:

| what happened | what may have happened instead |
| --- | --- |
| The founder restarts, alone. | It is a backup of that time, out of its ring's reach. |
| The survivor restarts, and two new nodes join. | The range grew onto those two and took writes. They were emptied, and the survivor was restored. |
| The node was down while R was raised. | It was up, its range grew onto nodes that are now emptied or cut off, and it was restored. |

Each twin has one old disk beside emptied ones, which promise 1 covers, so all six must refuse. Restoring the vote once the successors know of no later roster would answer wrongly in the last two.

**Tests.** Three `known_issue_*` in crates/sim/tests/sole_copies.rs. The twins are `a_backup_of_a_lone_survivor_answers_nothing_beside_emptied_disks` there, and
`with_two_copies_the_founders_first_backup_answers_nothing`.
