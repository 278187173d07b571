# An import kept feeding a node that was cut off

**Found by** an independent test of the operator's tools. With one of three named nodes cut off from its ring, 20,000 records took 30 to 63 s, where the other two alone took 2 s.

**Cause.** Any answer counted as life. That node's batches waited for their deadline, and held the one window that all nodes share.

**Fix.** Imports and listings ask each named node's `/readyz`, first and then every 3 s, and try one that is not ready last. To judge by failed batches would cost a deadline each time, and blame a node for a range that is down.

**Cost.** One small request to each named node every 3 s.

**Test.** `a_long_command_turns_from_a_node_that_is_cut_off_from_its_ring`.
