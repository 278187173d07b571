# Ranges that still stop though a quorum is there

**Open.** Independent tests found these on real processes, and the simulator found the last. None loses a write. Each has a story in `crates/sim/tests/known_issues.rs`.
The changes were argued from the rules, and not built.

| bug | what was weighed |
| --- | --- |
| No seat is excused during a copy | It takes a seal that the hollow member acknowledges. That member would then start the next epoch without the writes that it had accepted, and they would count on one disk only. |
| An emptied disk beside an excused seat, and a second cut | Giving the excused run its vote back [loses a write](limits-that-stay.md) once a folder runs twice, or the emptied member's true disk returns beside an old one. |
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
