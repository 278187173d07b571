# Set-aside records filled the disk, came out in no order, and were forgotten by `leave`

**Found by** independent tests of recovery and of the operator's tools, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A node that returned after a recovery filled its disk, and stayed down. | It copied its records aside, and kept the originals. | They are moved. |
| After two recoveries, `set-aside \| import` left half the keys with the older value. | Rows were printed in the order of a hash. | Each row is numbered, and they are printed in that order. |
| `leave` exited 0, and the guide then had the folder deleted. | It never looked. | It refuses, and fails at the end if records were set aside meanwhile. |

**Cost.** The returning node copies its ranges again in full. A set-aside row has one more field, which earlier releases skip.

**Tests.** `records_that_miss_two_recoveries_are_moved_aside_in_order` (sim), and `leave` in the command's test of a node that missed a recovery.
