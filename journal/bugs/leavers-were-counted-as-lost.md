# Nodes that left were counted as lost

**Found by** an independent test of the operator's commands.

**How it showed.** Three nodes left while a fourth was paused. `ring` then said "3 lost" through every node, and `require-version` refused.

**Cause.** The paused node had only seen them fall silent, and a walk took the union of all nodes' losses. Nothing could contradict one.

**Fix.** A status also names the nearest 32 nodes that left, and anyone's word of a leave cancels a loss in that incarnation. The nearest, and not the latest, so that a large ring's lists cover all.
Earlier releases skip the new field. The paused node's own status still lists them.

**Test.** `a_node_that_anyone_saw_leave_is_not_lost_unless_it_came_back`.
