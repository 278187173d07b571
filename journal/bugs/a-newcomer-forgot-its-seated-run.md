# A newcomer forgot the run that a seal named

**Found by** a campaign of the simulator. It was a known issue, and seed 50009837 of 0.5.0 had a leave that never ended by it.

**How it showed.** A newcomer restarted while only one member had the seal that seated it. A later orderer finished that seal, and the newcomer was blank on a sound disk. After a power cut, a range of three waited for `recover`.

**Cause.** Its next run asked the range, found a quorum unsealed, and forgot its earlier boots. But a seal that no quorum has may still be found and finished.

**Fix.** [Earlier runs count where they were offered a seat](../decisions/earlier-runs-count-where-they-were-offered.md), which has the cost too.

**Test.** `a_newcomer_remembers_the_run_that_one_members_seal_names`, in `crates/sim/tests/stalls.rs`. In half of its seeds the newcomer now restarts a second time.

`a_restarted_node_keeps_the_run_that_was_sealed_before_its_ring_served` no longer fails without `a-seal-counts-before-its-roster-serves`, probably because an answered offer now keeps its boots. That was not bisected.
The story stays, and `a_roster_that_does_not_serve_yet_clears_its_span_only_while_unsealed`, in `crates/core/src/replica/clearance.rs`, catches the clause.
