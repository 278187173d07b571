# Earlier runs count where they were offered a seat

A node that is seated again everywhere [forgets its earlier boots](../bugs/two-old-disks-in-turn.md), so that an old disk is blank in a roster that has ended. It kept them [in each range](../bugs/one-lost-range-kept-a-disk-old-in-all.md) until that had answered.
That was too soon for [a newcomer](../bugs/a-newcomer-forgot-its-seated-run.md) and for [a first member](../bugs/a-first-member-forgets-its-seated-run.md), which were then blank on sound disks.

## Options

| option | verdict |
| --- | --- |
| Keep all boots for ten minutes after an unanswered offer | [Tried before](../bugs/ranges-that-still-stop.md#attempts). An old disk then revives a roster, and a history is not linearizable. |
| Note the founder's offer like any other | Tried before. It covers the ring, so one range with no quorum kept the boots alive in all. |
| Keep what the ring answered only in memory | A second restart, such as a power cut, would lose the vote again. |
| **Keep the boots for each offered span, above an epoch** | Taken. |

## The rule

Where an earlier run was asked to copy, and a quorum shows this run an unsealed roster, the boots go on counting above that roster's epoch.
Any later roster is installed after this run began, so no earlier run can have voted in it, whatever became of the disk.
An offer ends when a later roster or a fence covers it, or after ten minutes of one run. Each run asks again, since its disk may have gone back.

So the ring's answer narrows an offer, where it used to end it.

`rules/offered.rs` has the rule, and an exhaustive model of one offer, with any order of seating, backups, restores and questions. A sound disk keeps its vote. One that has asked never passes for intact in a seat that has voted.
The model has no folder that runs twice. Such a copy counts as the one old disk in the offered span for those ten minutes, and before did so until the ring had answered.

## Cost

An epoch for each span in the row of boots, in a field that earlier releases ignore. A node that restarts twice within ten minutes asks its offered ranges twice.
