# `check`'s second look made a moving range seem lost

**The problem.** Under joins and leaves alone, 5 of 3,289 walks of a real ring said that a range had no quorum, though no request failed. Two more runs, of 2,562 walks, showed none, so it was traced in the simulator, at R = 7 across an internet:

| the statuses that were judged | false alarms |
| --- | --- |
| All of one instant | 0 of 40,000 |
| Of one walk, a round trip apart | 0 of 2,364 |
| Half of them 3 s newer than the rest | 2 of 1,200 |

The first guess, that the two spans of a range across zero are reported under one epoch, was wrong. In both alarms a former member's new status named a roster that the members' old statuses did not have yet, so that roster seemed to have no members.

That mixture is what a second look makes. A node that has just left keeps the walk waiting for 3 s, and then only the nodes with some finding are asked again. So the second look *caused* the verdict, and nothing looked a third time.

| option | verdict |
| --- | --- |
| Ask every node again | It doubles the cost of a walk of 20,000, which is no snapshot either. |
| Confirm by a get, as the status page does | A range that is really lost adds a whole deadline. |
| **A verdict stands once a look at all of its own nodes repeats it** | Chosen. A range that is really lost takes two looks, as before. |

**Test.** `a_range_that_moves_between_two_looks_has_its_quorum`, which fails without the change.
