# Four limits on old disks and clocks, looked at again

A review doubted each. The arguments come first, and then [what was tried](#what-was-tried).

**One voucher whose clocks stood still clears a reverted node.** Take three members. In one world M is put back by a minute and its wall clock is set, L was frozen for that minute with both clocks, and O is out of reach.
In the other, O has died, and M's wall clock is stepped by a minute. M and L have the same memory, and hear the same. In the second they are a quorum under a wrong clock, which promise 9 has serve, and
[to end M's run there](../bugs/a-clock-step-ended-a-quorum.md) was a bug. So there is no fix.

**A quorum of old disks undoes later writes.** The doubt was that a live member which has seen those disks old gives way, and could stop the range.
The range does stop: told so, the old disks become blank, the live members set their records aside, and gets fail until `recover` (`old_disks_stop_when_word_comes_late_and_the_good_copies_are_kept`).
That leaves old disks that have handed the range to other nodes, or have synced past what anyone remembers. Both sides may then have acknowledged writes, so a stop would make no history right.

**A lone node's backup from after the raise.** A permit that the first growth uses up would tell it from the original, but only by living in memory. The original loses that in a power cut before others join,
and must then grow with no operator (promises 2 and 8). A founder could be asked for the step, as it holds nothing yet. So there is no fix within the promises.

**A one-copy folder that misses one node.** It hears just what an up-to-date only copy hears beside one dead node, and there its quorum of one is whole, so promise 9 has it serve.
The operator's word that ends the doubt exists: it is `raise-replicas`.

## What was tried

Each rule was put into the core, run in the simulator, and taken out again.

| limit | rule | result |
| --- | --- | --- |
| A quorum of old disks | A member does not give way to a roster that seats a run which it saw on an old disk. | It stops no roster that has a quorum without that member. And `old_disks_stop_when_word_comes_late_*` failed, as the good copies were no longer set aside. |
| A lone node's backup | A raised node that holds the ring alone has no vote after a restart, as if its permit were gone. | After a crash the true node never grew: promise 8 broke in `a_lone_node_that_is_raised_grows_*`, and a second story's gets failed. |
| A one-copy folder | No node may be silent. | `one_dead_node_of_a_stored_ring_stops_no_other_range` failed. The backup still answered in 6 of 6 seeds of the story below. |
| The same | The node at the end of any gap counts as silent, remembered or not. | The backup still answered in 6 of 6. |

**Undoing is now shown** (`stated_limit_a_quorum_of_old_disks_*`). Four old disks of five hand their range on behind a cut, and three are then destroyed. The fifth member gave way, and set nothing aside ([it now does](../bugs/the-last-good-member-dropped-its-copy.md)).
It meets a later roster, and one fellow with an old disk. So it would if only that disk had been old, and then the range must serve. Rosters that carried their ancestors' last stamps could let it notice afterwards.
They could not lift the limit: the put was undone when the old quorum first answered, and the fifth member may never return.

**A one-copy folder need miss nobody** (`stated_limit_a_backup_from_before_the_migration_*`). Its range grew onto two nodes that joined after the backup, and those are cut off.
The growth wrote only to those two disks and its own. So every disk in reach is as it would be had the node been off throughout, when its copy is the only one and must serve. No count of silent nodes tells them apart.
