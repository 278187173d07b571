# A full node that had missed a recovery never finished leaving

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A node returned after `recover` with its folder at `--max-disk`. `leave` showed 0% without end, and `check` said that other nodes must take its ranges, which they had.
Nothing told its volunteer that the folder might have a last copy.

**Cause.** Such a node keeps its ranges until it has room to set their records aside, and told nobody.

**Fix.** Its status carries that. `leave` refuses, as it does once the records are set aside, or fails if it learns of this midway. It, `status` and `check` say that the node needs room.

**Weighed and left.** Moving the records within the room that is kept for merges. That filled the disk before ([set-aside records](set-aside-records-mishandled.md)).

**Cost.** A status has one more field, which earlier releases skip. The node still keeps those ranges until it is given room.

**Tests.** `a_node_with_no_room_keeps_its_records_in_place_until_it_can_set_them_aside` (sim) and `a_node_that_lacks_room_to_set_records_aside_is_not_told_to_leave` (cli).
