# What tests of the fixes left open

The README lists the open bugs. This is what independent tests, and second readings, left besides.

## Fixes that are left to try

- **A state that the archive missed.** Keeping a value for a short time after another writer has replaced it would serve a live follower.
- **A quorum that is paused whole** could void its writes in hand when all its wall clocks leap, in `distrust_clock`. On real processes, three members that were paused for 13 s woke with true wall clocks, and expired puts undid 7 to 18 of 20 (three runs of four; 0.4.0 too). With no leap, a reader could not refute that no fix exists.

A reader failed to refute [the four limits on old disks](four-limits-on-old-disks-looked-at-again.md).

## Not traced

- `internet-retries-narrow` failed four runs of five at d4d1bfbb, and one of five with 0.4.0, on an overloaded machine.
- `internet-join-storm` and `internet-leave-together` failed requests once, at e2ab5e2a, beside several builds. With cores to spare they passed, in two runs and one.
- `internet-cut-one-way` failed two requests in two runs of five on an overloaded machine, and none in five with cores to spare.
- Recorded loads at 24df1281 had no wrong answer. Across an internet and through upgrades, 18 to 631 requests a run failed beside a quorum, on four shared cores.
- A labelled node that joins an unlabelled office is never seated, and `check` says "1 host" while puts succeed. An outsider that stops an office's writes was once refused `leave`.
- With one node of 0.4.0 among five, `revert` exits 4 after a power cut. Behind a router that rewrites sources, `check` once counted 3 nodes of 5.

## Tests that second readers found less strict

- `members_that_return_hear_of_a_recovery_*` (e61a7b20) waits 15 s before it writes. Its old form is an expected failure.
- Without `no-write-is-taken-before-the-clock-is-set`, its story now passes, as a newer rule refuses that write too. Which one was not traced. Only a unit test holds the clause.
- Two tests in `retirements.rs` (3cb772a4) would pass if an order never read the log. Only a unit test holds that now.
- `test_an_edit_that_finds_its_work_done_*` (88233674) expects a vandal's member to be named and left, where it was removed.

Nobody has checked [the three scenarios that became known issues](two-rules-refuse-writes-as-a-cut-heals.md).
No independent test has tried `replica/outsiders.rs`, the opening's shorter merge, or the quicker news of a break.
