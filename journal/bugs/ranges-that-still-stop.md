# Ranges that still stop though a quorum is there

> Superseded in part by [Earlier runs count where they were offered a seat](../decisions/earlier-runs-count-where-they-were-offered.md).

**Open.** Independent tests found these on real processes, and the simulator found the last. None loses a write. Each has a story in `crates/sim/tests/known_issues.rs`.
The first two tables were argued from the rules. The last section says what was then built.

| bug | what was weighed |
| --- | --- |
| No seat is excused during a copy | It takes a seal that the hollow member acknowledges. That member would then start the next epoch without the writes that it had accepted, and they would count on one disk only. |
| An emptied disk beside an excused seat, and a second cut | Giving the excused run its vote back [loses a write](../decisions/limits-that-stay.md) once a folder runs twice, or the emptied member's true disk returns beside an old one. |
| A seal that a new owner finds waits for a copy | Its drawer may have installed it, so only that run could [withdraw it](a-seal-that-could-not-be-given-up.md). |
| A quorum has no first state | A roster may be installed while only its owner and a former member are sealed, if the rest answer heartbeats. Waiting for their seals, and withdrawing if they are late, would close that for seals that an owner drew. It would hold requests for the slowest of a majority at every change. |

## A second look, for R = 7

Nothing was built, as each of these needs a new rule or breaks another promise.

| bug | what else was weighed |
| --- | --- |
| A new owner lists nothing during a copy | To sweep each page's span to the hollow member first is within the rules, but is the copy itself, so a listing would end no sooner. To go by the full members and the hollow one's promise is unsafe: a copy of a restarted member's folder is still fresh, and makes a quorum with the hollow one. |
| A seal that a new owner finds | To lift the cap for the hollow member shortens the stop, and floods a household's line. To count the members that lack the seal can't rule it out, if one of them has restarted and may be on an old disk. |
| No seat is excused during a copy | To excuse the seat before the copy began would take knowing who dies next. |

These need a quorum that is complete only with a hollow member. Of seven seats, at least four must be dead, hollow or restarted at once.
Rule 15 lets three be hollow, so the likeliest is the refused listing: three losses within one copy, and then the owner's death or restart.

Steady churn all but never does that. With 5% of nodes lost an hour, and a minute for a copy, a seat is out 0.1% of the time, and four of seven are out 4 * 10^-11 of it (calculated, with independent losses and no restarts). It takes a large outage.

A member that forgets its seated run is one more seat that is out, until it is swept. For a newcomer, the earlier boots could be kept for just the offered span, while that range is still in the epoch that made the offer.
That was not built: the model checker has no forgetting of boots, and that forgetting is what keeps two old disks from reviving a roster.

## Attempts

A new owner's listings are [mended](listings-during-a-copy.md) after all. For the rest, each change below was built as a trial, and undone.

| bug | change | result |
| --- | --- | --- |
| A second cut, and an emptied disk beside an excused seat | An excused member that still has its disk votes. | Both stories pass. The model's `excused-and-old-disk` finds a stale get in 676 states: the owner and the excused member take a put, and the owner's old disk then makes a quorum with the third. For a second cut, only a refusal is safe while the other two may restart alone. |
| An emptied disk beside an excused seat | One fresh member is a quorum of three if a seat is excused and all have answered. | The story passes, and so do `excused-and-old-disk` and `excused-old-and-blank`, in 5.2 million states. But the model has no folder that runs twice, and [that loses a write](../decisions/limits-that-stay.md) under this rule. A write would also be confirmed with one disk that counts. |
| No seat is excused during a copy, and a found seal waits for one | In the model, a hollow member votes for a seal without the records, and is hollow in the next roster. | A stale get in 1,132 states, with no fault. By its trace, a get under a seal (rule 14) takes a sealed member's records for the first state. Every release assumes so, there and in rule 7. This does not show that no fix exists: it needs a new state on the disk, behind a required version. |
| A quorum has no first state | Every seal is tentative, and is installed only once a majority of the next roster has it. | The story's newcomer is then never seated. But the two disks that it goes on to destroy are two of the old roster's three, and may alone have a confirmed write. Only a refusal is safe in either roster. |
| A one-way cut just before a seal | The same. | The story still fails. Members that hear a seal and are not heard can't know that it was withdrawn. |
| A newcomer forgets its seated run | A node keeps its earlier boots for ten minutes after an unanswered offer, though a quorum has shown no seal. | The story passes, and `a_backup_from_the_middle_of_a_copy_revives_no_roster` gets a history that is not linearizable. Keeping them for the offered span alone was not built. |
| A first member forgets its seated run | The founder's offer is noted like any other. | The story passes, and no story of old or lost disks fails by it. But that offer covers the ring, so any one range without a quorum makes the node keep its boots for ten minutes, which the row above shows to be unsafe. |
| A wrong backup discredits the right one beside a laggard | Only batches that change a key are progress. In a trace of the story, restarted nodes synced 836 batches that changed only slots, and 120 with a key. | The first 14 seeds pass, where 10 of 20 failed, but the next still fails. An old disk that lacks only a seal or a floor would also pass for true, which buys service with safety. |
| [A damaged node has no room](no-room-to-salvage.md) | It starts with an empty store, and keeps the damaged one. | The test passes on real processes. But by reading, its status then lists no salvaged records, so `recover` would pass over what may be a last copy. It would first need a status that names an unread store, and a recovery that refuses beside one. |

Other files have the attempts for [the cut-off node](a-cut-off-node-refuses-a-recovered-range.md), [the emptied leaver](leave-misses-roster-behind-cut.md) and [the disk with no reserve](a-full-disk-with-no-reserve.md).

## A third look, for 0.5.1

The founder that restarts and the two nodes that forgot their runs are mended. The rest were weighed again, and nothing was built for them.

| bug | what was weighed |
| --- | --- |
| No seat is excused during a copy | Copy to a learner that has no vote. The story's range is then left with one live voter of three, and stops at once, where it now serves until a restart. |
| The same | Let the fresh member vouch that the restarted one's disk is not old. That one may have taken a rival's write with the third, which the fresh member never saw. |
| An emptied disk beside an excused seat | Let `recover --intact` go by the one voter that is left, as it has every write. That changes a warning, and still takes an operator. |
| A made-up seal stops a bare quorum | Now traced. The edited member shows its old records as sealed, with stamps of the ballot that wrote later ones. Fetches then never end, by reading because that is a fork by rule 22, which waits for the two dead members. The story's seal is above its floor, so it could be refused as impossible. But an edit that keeps the ballot looks just like an orderer that was put back. |
| A made-up fence | Ask the standing roster's seats, and give way to a fresh majority, as for a made-up roster. A fence that is a recovery ahead must not give way, so an editor would only pick a higher number. |
