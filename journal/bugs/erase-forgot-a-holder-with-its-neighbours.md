# `erase` forgot a holder with its neighbours' disks

> Superseded by [`erase` forgot a holder until the recovery](erase-forgot-a-holder-until-the-recovery.md), as to the time before one, and by [A busy ring never told of a holder](a-busy-ring-never-told-of-a-holder.md), as to the first telling.

**Found by** reading. The first way was a known issue. Trying to mend it gave two more. An independent test of the operator's tools found the last one too, on real processes, by revoking twelve neighbours in turn.

`erase` exited 0 while a node that was off had the value, as no register named that node any more.

| how | cause | fix |
| --- | --- | --- |
| All its neighbours lost their disks at once. | Nothing that ran had any trace of it. | The ring's latest recovery counts as a node that is away, until the operator revokes it. |
| They were emptied or replaced one by one, 9 s apart. | A register was passed on only after 10 calm seconds. | The first telling goes at once, without the nodes that have only just gone. |
| They were replaced one by one in a wide ring, however slowly. | It was told only to successors, so the furthest node that had an entry was never replaced by one that had. | Predecessors are told too. |

## What no disk remembers

| option | why not |
| --- | --- |
| A roll of all nodes, stored in the ring, as had been proposed | In the failing test it is lost with those very disks. |
| Each register says which part of the ring it is sure of | A node that was off is sure of a part that has since changed. [A model](../decisions/a-recovery-needs-word-of-who-is-gone.md#what-can-a-side-know) has the same counterexample. |
| Only a recovery that found no member counts | The same: its one member may have been off while the forgotten node joined. |
| Exit 4 for good after a recovery | It would be true, and of no use. |
| **One stand-in for the latest recovery, which `revoke` removes** | Chosen. Neighbours that lose their disks together lose a quorum too, and every node keeps word of each recovery. It needs no new message, row or command. |

Only the operator, who gave out the invitations, can still know of such a node. `erase` now says that it can't tell, where it said that all was done.

## One walk for a command

The command sent 256 keys at a time, and each request walked the ring twice and could wait 11 to 16 s for gateways. A request now takes 65,536, and its node gives the orders of 256 between one pair of walks.
In simulated time, 2,600 keys take under 22 s beside a node that has lately left, where eleven requests waited 11 s each. The list of shut-out nodes is now fetched only for `erase`, which fails if it can't be had.

**Tests.** `test_a_holder_whose_neighbours_all_lost_their_disks…` in tests/test_erasing.py, `an_absent_holder_is_remembered…` (two) in the simulator, and `a_recovery_counts_as_a_node_that_is_away…` and `many_keys_cost_an_erasure_one_wait…` in crates/api.

**Cost.** After a recovery, exit code 0 needs one `revoke`. A register is sent twice as often, which is six messages for each new pair of neighbours.
