# One of a ring's first members forgets the run that was seated

It cost a refusal, and no wrong answer.

**Found by** a campaign of the simulator: seed 20270107615920, which replays on 4f457d6.

**How it shows.** A range of three has one fresh member, one that restarted, and one that is blank though its disk is sound. It waits for `recover`.

**Cause.** The blank one had accepted the founder's first offer, and stopped before it heard of its seat. `Offers::note` skips that offer, on the ground that a node which holds anything
has heard what followed. But the ring had split by then. The next run was seated in some ranges, forgot its earlier boots, and only then heard of the others, which name the first run.

**[Tried](ranges-that-still-stop.md#attempts), and undone.** Noting that offer would make every node that was offered the whole ring, and not seated in all of it, keep its boots for up to ten minutes after a restart.
Forgetting them is what stops two old disks from reviving an ended roster, so that would trade safety for availability.

**Fix.** The founder's offer is noted, now that [an offer keeps the boots only for its own span](../decisions/earlier-runs-count-where-they-were-offered.md), and only until that has answered.

**Test.** `a_first_member_remembers_the_run_that_was_seated`, in crates/sim/tests/stalls.rs.
