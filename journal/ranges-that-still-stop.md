# Ranges that still stop though a quorum is there

**Open.** Independent tests found these on real processes, and the simulator found the last. None loses a write. Each has a story in `crates/sim/tests/known_issues.rs`.
The changes were argued from the rules, and not built.

| bug | what was weighed |
| --- | --- |
| No seat is excused during a copy | It takes a seal that the hollow member acknowledges. That member would then start the next epoch without the writes that it had accepted, and they would count on one disk only. |
| An emptied disk beside an excused seat, and a second cut | Giving the excused run its vote back [loses a write](limits-that-stay.md) once a folder runs twice, or the emptied member's true disk returns beside an old one. |
| A seal that a new owner finds waits for a copy | Its drawer may have installed it, so only that run could [withdraw it](a-seal-that-could-not-be-given-up.md). |
| A quorum has no first state | A roster may be installed while only its owner and a former member are sealed, if the rest answer heartbeats. Waiting for their seals, and withdrawing if they are late, would close that for seals that an owner drew. It would hold requests for the slowest of a majority at every change. |
