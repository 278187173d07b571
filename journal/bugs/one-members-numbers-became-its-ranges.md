# One member's numbers became its range's

**Found by** [listing what one node can change](../decisions/what-one-node-can-change.md), and then shown in the simulator. An earlier entry had [left the first](a-liar-had-a-write-applied-twice.md) as it was.

| one stopped node's disk has | and then | fix |
| --- | --- | --- |
| A ceiling or a horizon in the far future | The next orderer took it from that promise, and every member kept it for good. | Such a promise is left out for 2 s, which is as safe as to lose it. To cap it would not be: only one member of a quorum may have the true bound. |
| The highest round that passes for possible | Sound members promised a higher one, for which a restart would have taken their slots for altered. | A round over 2^26 above the receiver's own is dropped. |
| The highest rank | Its next break had that rank, and spread. No later break could have one of its own. | A saved rank above 2^62 is not read. |

**Tests.** `one_members_ceiling_or_horizon_does_not_become_its_ranges`, `one_members_round_leaves_room_for_later_bids` and `one_nodes_saved_rank_leaves_room_for_later_breaks`. Each fails without its clause.

**Cost.** No new field. The list says what each guard leaves open.
