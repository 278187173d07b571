# A leave over HTTP ignored set-aside records

An independent test of the operator's tools sent `POST /v1/leave` to a node with set-aside records, and it left. Only the command checked.

The node now answers 409, by the same rule as the command, which keeps its check for nodes of earlier releases. The check is at the port, and not in the core, since a revoked node must leave whatever it has.
That node, and one that sets records aside during its leave, keep them on disk and say so.

The test is `a_node_that_missed_a_recovery_sets_its_records_aside_until_they_are_discarded`.
