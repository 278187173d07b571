# `recover --intact` left a narrow range alone

**Found by** the fault suite's `disk-old-beside-blank`, in one run of 42.

**How it showed.** `check` called the recovery of all three ranges safe, each with one restarted member, one fresh and one blank. `recover --intact` brought two back.
In the third, the restarted member then had no vote, so the command left it alone, and exited 4. No record was lost.

**Wrong guesses.** That the node forgot its earlier runs once the other two ranges were recovered; that the range had to be empty; that a seat was excused.

**Trace.** A build that drew two IDs close together failed 5 runs of 12, always in the narrow range that the fresh member owned. No write went there during the cut, so
that member was still its owner afterwards. It heard the old disk's run, swept it, and at once sealed a roster that seated it. It counted the third member
as in step, which had been killed 30 ms before. Only two disks took the seal, so it was never chosen. But the recovery could not know that, and had to finish it.
The operator had meanwhile put the right disk in, which had never been through the seated run, and so was blank.

**Cause.** An owner sealed on what it had heard before the restart. It asked for a fresh quorum only before seating a newcomer.

**Fix.** Before it seats a new run, too, an owner has a quorum answer a round of heartbeats that began after it heard of that run (`has_just_heard_quorum`).

**Cost.** One round trip before a restarted member is seated.

**Test.** `an_owner_with_no_quorum_seats_no_run_that_would_cost_a_vote`, in crates/sim/tests/long_shots/intact.rs. The scenario is unchanged.
