# One rule for late writes: built, and not applied

Independent tests of the write path found that a paused virtual machine's late writes undo newer ones in three ways.

| way | cause, by reading |
| --- | --- |
| A race as it wakes | A packet puts the ring clock forward, and the driver takes that round's commands before the ports' clock follows. |
| The other nodes restart, and take its stale time | The ring's time lives only in memory. |
| The ring restarts with slow wall clocks | The same |

## The rule

A time that is set anew gets a name, and where two meet the lower prevails. A member that takes up a time needs most members of each of its ranges to vouch for it.
Otherwise it *breaks* the time, and the break spreads. A write carries the name and the moment at which its own time began. An owner refuses one of another name, or from before a break.

Storing the date of each batch was not chosen. It needs names too, and says nothing of the time for which a ring was down.

## Where it stands

With the rule, simulated stories of both restarts pass, as does `a_side_of_a_cut_that_restarts_whole`. Two older stories fail, so it is not applied.

| story | failure |
| --- | --- |
| `a_large_stored_ring_waits_for_no_node_that_it_does_not_ask` | A write is refused as overdue after 60 nodes have restarted. Probably names still merge once they are ready. Not traced. |
| `a_swap_that_reached_only_its_owners_disk_is_answered_after_a_restart` | A write in hand ends unknown when two of three members restart. The rule voids it by design. |

A first version left two names standing for over 25 s, as polls ask only one node of each host. A node now asks any peer that has named a prevailing time.

The rule does not cover a side of a cut that gains time under one name, a pause of a whole quorum, or a break by a clock that lags the write's own.

## Two seeds that look like the judge's fault

In seeds 77105624 and 77110597 the put was acknowledged well within its deadline. In the second, a copy of its first attempt then reached the former owner late,
and the judge blamed it for a later proposal of the same record. The first was not traced that far.

The code is in aa2f59d0. Its model has not been run.
