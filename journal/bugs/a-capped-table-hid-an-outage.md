# A capped table hid an outage, and lost nodes

**Found by** an independent test of large rings, on 0.4.0.

**How it showed.** With `--table-capacity 40` among 100 nodes, over half said "Nothing needs attention" while a range had no quorum. With a capacity of 0, `ring` counted none of ten dead nodes as lost.

**Cause.** Both took the table for the list of all nodes. A reader of an alarm held its raiser dead if the table lacked it, and so did another survivor, which overwrote the alarm. A survivor with a short table took the ring for small, and posted nothing. Only a listed node could become absent.

**Fix.** The raiser is found by a lookup. A survivor whose table is capped always posts. A node with a capped table remembers its lost successors apart from the table, as the table's absences also steer repair and news, and those must not change.

**Tests.** `test_every_node_of_a_large_ring_shows_a_narrow_outage` with a capped table, and `a_node_with_no_table_reports_a_lost_successor_until_it_is_back`.

**Left.** `Weather` still sizes the ring by the table, so a node with none never paces itself for an outage. That reports nothing false.
