# A node that started took a thawed member's time

**Found by** an independent test of recorded requests, on real processes, in four runs of four.

## How it showed

Two nodes of seven were cut off. One was frozen with its clocks for 30 s, and the other was restarted as the first thawed. A get through the restarted node that allowed 10 s was given a value that had been replaced 32 s before, with `Age: 3`.
Promise 14 excuses only a freeze of the node that is asked.

## The cause

A node that starts takes the ring's time from whoever answers, here one host, and stepped 30 s back from its own wall clock. Its own postmarks tell no time until then, so the thawed member learned nothing.
Both clocks that age a state were then in effect the thawed member's.

## The options

| option | verdict |
| --- | --- |
| Add each step back to every age | It misses a ring whose time leads the starter's wall clock, where the step is forward and still too short. |
| Age nothing in a run until a quorum has answered it | An idle node that is first used in an outage would refuse, which is when these gets matter most. |
| Distrust only a time that differs from the node's own and came from few hosts | Chosen. A usual start hears five hosts or all its fellows, and a right wall clock is a second witness. |

## The fix

A poll that sets the clock over 0.5 s from the wall clock, or steps it back so far, with fewer hosts than a quorum, makes that time *hearsay*. The node's clients then get only plain gets.
That ends when a poll hears a quorum's number of hosts, or when a quorum answers a get, as its postmarks show any time that is missing. Members and hubs still answer other nodes, which count by their own clocks.

The rule only refuses, so it was not model-checked. **It costs** a node that starts behind a narrow cut, with a wall clock that differs from the ring's time, its aged gets until the cut ends.
By reading, one case is left: the starter's wall clock lags the ring's by just what the thawed member missed, to within 0.5 s. That is the limit on a slow clock of the node that is asked.

## The test

`a_reader_that_restarts_beside_a_thawed_member_counts_no_age_by_its_time` fails without the clause `few-hosts-time-ages-nothing`.
