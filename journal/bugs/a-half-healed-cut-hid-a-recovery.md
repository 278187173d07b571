# A half-healed cut hid a recovery

> Superseded by [Every node hears of a recovery](../decisions/every-node-hears-of-a-recovery.md).

**Found by** an independent test of the core, on real processes. A range's three members were cut off, and it was recovered. Then only one far node's path to them healed.
That node gave old values, and acknowledged puts that were later set aside, in 7 rings of 8, and for all of the 25 s that were watched.

**Cause.** Old members hear of a recovery from the nodes that follow their range. They could reach those only through the far node, and nothing made them ask. That node holds no copy, and forgets a roster after 3 s.

**Fix.** An owner that hears directly from a node which was apart announces its range through it, to the next two nodes that went in the same cut (`ring/bridges.rs`). They answer as they do any announcement. No message is new.
In a large ring owners take turns, so that one node relays at most about 320 a second, by calculation.

| attempt | result on real processes |
| --- | --- |
| Entry nodes remember recoveries, as the finder proposed | Not built. It helps only a node that has used the range since, and a write's outcome names no epoch. |
| Ask through a node once it is listed again | Old members served for 1.7 to 4.1 s. |
| Also through any that is heard | Up to 25 s again. The trace showed far nodes listed on hearsay and heard through detours. They were chosen as ways across, and no longer asked. |
| **Through those heard directly, and ask those just listed too** | 0.2 to 0.8 s, and no old value or lost put through the far node, in four rings |

The case was run once on the last form. In an independent test, old values lasted up to 5.3 s. With two dead successors, the far node gave them for 2 s and lost four puts, in one run. Until the answer comes, old members still serve, as [the limit on recovery](../../docs/promises.md#recovery) says. An owner of an earlier release does not ask.

**Still open.** A gateway, or a node that joined during the cut, is no bridge. An independent test saw old members serve for 25 s beside each, before this fix. Test: `known_issue_a_newcomer_brings_old_members_no_word_*`.

**Cost.** Up to four announcements a second for each range, for about 5 s after a node near it returns. An owner with an absent neighbour looks through all absent nodes ten times a second.
An old owner that gets through while a recovery is under way makes it lapse, as any returning member does.

**Test.** `word_of_a_recovery_reaches_old_members_through_one_node_*`. Its first form failed without the fix. It also objected to an old member that the recovered range had already seated, and now looks only at old rosters.
