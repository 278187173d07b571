# Behind a balancer of many nodes, Python's writes failed

**Found by** an independent test of the Python client, on real processes, with no fault.

**How it showed.** After 10 s of rest, a put took 2 s behind nginx with 8 nodes, and 4 to 6 s with 16. With 32 it never succeeded.

**Cause.** A fence names only the runs whose clocks were read in the last 10 s. Each void try counted as a failure and lengthened the pause, so the first reading was stale before the balancer came round.

**Fix.** A refusal by a run that the fence did not name is no failure. The next try goes at once, to the same address.

**Not chosen.** Keeping readings for a minute, as the commands do. A fence loses 2/13 of its reading's age, which would be more than the default timeout.

**Test.** `test_a_balancer_costs_a_write_one_round_of_its_nodes_and_no_pause`, for both clients.
