# Set-aside records filled the disk, came out in no order, and were forgotten by `leave`

**Found by** independent tests of recovery and of the operator's tools, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A node that returned after a recovery filled its disk, and stayed down. | It copied its records aside, and kept the originals. | They are moved. A node with no room moves none, and copies none beside them. |
| After two recoveries, `set-aside \| import` left half the keys with the older value. | Rows were printed in the order of a hash. | Each row is numbered, and they are printed in that order. |
| `leave` exited 0, and the guide then had the folder deleted. | It never looked. | It refuses, and fails at the end if records were set aside meanwhile. |

**A failed attempt.** Moving alone still filled the disk, as the node then copied its ranges again beside what it had set aside.

**Cost.** The returning node copies its ranges again in full, and without room for both it stays behind until its set-aside records are discarded. A set-aside row has one more field, which earlier releases skip.

**Tests.** `records_that_miss_two_recoveries_are_moved_aside_in_order` and `a_node_with_no_room_keeps_its_records_in_place_until_it_can_set_them_aside` (sim), and `leave` in the command's test of a node that missed a recovery.
