# A range with five of seven members up waited for good

**Found by** an independent test of operators' orders, on real processes, and by the simulator's seed 880100495. 0.5.0 brought it in.

**How it showed.** A site with four of a range's seven members lost its uplink as one of them left, and then its power. One of its machines came back. The range refused everything until `recover`, though its new roster had four fresh members and that machine.
A founder that restarted just as its ring first had three hosts left the ring unformed in the same way.

**Cause.** The site's four votes chose the seal, and it was installed without the rest. Only the restarted node then knew the roster. The others wanted a second word, and it refused the old roster.

**Fix.** Such a roster [is attested](../decisions/a-chosen-roster-is-attested.md), which has the cost too.

**On real processes,** on a crowded machine, the finder's test passed three times and failed twice, each time for a part of the keys. In the first failure every live seat had taken the roster up, and as many gets were served as that roster had keys, 117. Another 67 keys of the same node's range were refused.
By those counts the range was in two spans, as the one across zero is, and the other had not moved when four of its seven members stopped. That was not confirmed.

**Tests.** In `crates/sim/tests/stalls.rs`, `a_roster_that_only_a_restarted_node_knows_serves` and `a_ring_forms_though_its_founder_restarts_before_the_others_have_heard`.
The second was a known issue. It now also stops the founder between its seal and the installing.
