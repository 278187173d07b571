# A dead node's range never merged beside a full node

**Found by** an independent test of full disks, on real processes. 0.4.1 has it too.

**How it showed.** One of six nodes was full, and the node three places before it died. Its range and the next stayed apart, and `check` did not pass again. A large ring always has such a pair.

**Cause.** Two claims merge only under the same members, and each chose its own. One kept the full node, which was a member. The other could not have it, and took the next node.

**Fix.** A claim that is only a part of its node's range passes over each full node that a part beside it lacks, as long as another node can take the seat. It goes by the rosters that its node holds or was told.
That changes only its best holders. So the move waits until they have been steady for 6 s, is gentle, and copies before it swaps.

**Wrong at first.** A full node was then never asked to take back the range across zero, since each of its two spans saw that the other lacked it. An older test caught that.
It is still asked now and then, and is seated once it has agreed for both.

| rejected | why |
| --- | --- |
| Let `check` accept the parts | Each death would still add a part, with its own roster and beats. |
| Seat the full node in both | It has declined the copy. |
| Have `merge` tell the two claims | They may have different orderers. |
| Drop every full member of a part | It would copy for those that both parts have. |

**Test.** `a_dead_nodes_range_merges_beside_a_full_node`, in `crates/sim/tests/stalls.rs`. It includes the range across zero, which is always in two spans.

**Cost.** One more copy of the part that had the full node.
