# `/readyz` went by luck, and trusted a full queue

**Found by** CI, where `test_an_outage_shows_steadily_on_nodes_that_it_does_not_touch` failed once; and by an independent test of recovery (the second half).

**How it showed.** With two of nine nodes paused, a gateway that served every other range answered 503. And a node that was cut off
answered 200 for as long as clients kept its queue full.

**Cause.** The probe read eight random keys. The test stops the longest range and its neighbour, which can be over half of the ring, and then all eight miss about
once in 200 tries. That is by calculation: the failure was not seen again. The same dice would take a sound node out of a balancer. The probe also took `Overloaded` for an answer.

**Fix.** It reads one key in each 32nd of the ring, as the lookout does. A refusal for overload counts only if some client is served while the probe waits.

**Cost.** Up to 33 reads where there were 8, at most once a second, and only when the first is slow or fails.

**Tests.** crates/api/tests/readiness.rs.
