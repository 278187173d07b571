# A recovery went on without an emptied member

An independent test of the operator's tools emptied the only current member while `recover` waited for its answer. It went on from a stale copy.

The emptied node gets its seat back, hollow, and plans were compared by node IDs. A plan now lists its full members, and no order is made under that epoch once one is hollow.
The field is optional, so the command and the node that it names both need this release. The test is `a_listed_member_that_is_emptied_stops_the_recovery`.
