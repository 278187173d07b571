# The ring's rates missed the ports' refusals

**Found by** an independent test with Prometheus, on 0.4.0.

**How it showed.** Fifty puts were refused as overdue, and `ringkeep_ring_failures_per_second` stayed 0. A first fix counted them only in the node's own metrics.

**Cause.** Requests were counted twice over: at the ports for the node, and in the core for the ring. The core never sees what a port refuses. It also took the node's own probes for clients' gets.

**Fix.** Only the ports count, and the driver hands their counts to the core once a second.

**Test.** `test_writes_that_a_port_refuses_count_among_the_rings_failures`. The summary's test in test_ring.py now allows for that second.
