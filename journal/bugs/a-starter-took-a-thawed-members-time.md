# A node that started took a thawed member's time

**Found by** an independent test of recorded requests, on real processes, in four runs of four.

## How it showed

Two nodes of seven were cut off. One was frozen with its clocks for 30 s, and the other was restarted as the first thawed. A get through the restarted node that allowed 10 s was given a value that had been replaced 32 s before, with `Age: 3`.
Promise 14 excuses only a freeze of the node that is asked.

## The cause

A node that starts takes the ring's time from whoever answers, here one host, and stepped 30 s back from its own wall clock. Its own postmarks tell no time until then, so the thawed member learned nothing.
Both clocks that age a state were then in effect the thawed member's.

## The first fix, which failed

A poll that moved the clock by over 0.5 s, with fewer hosts than a quorum, made that time *hearsay*, and the node then gave only plain gets until more hosts or a quorum had answered (fe1244b6). The case passed.
A test of that change broke it within ten minutes. Two nodes that started together counted each other as hosts, and two thawed members did as well. By reading, a quorum of any other range also ended the doubt.
**No count of peers can bear a time out, since any of them may have been frozen.** The only witness that the promise lets a node rely on is its own clock.

## The second, which failed too

A step back was added to the age of every state from before it (20675384). That took the wall clock for the ring's time, and the entry called what was left a limit on the asked node's clock.
The next test refuted that. A founder's clock had been two minutes fast, so the ring's time led every right wall clock. The starter then stepped 90 s forward where 120 s were due, and noted nothing.

## The fix

A clock that steps back by over 0.5 s, or is first set that far from its wall clock, **can't tell the age of any state from before**, and gives none to its own clients. A state that is vouched later hides no earlier freeze.
Members and hubs answer other nodes as before, since those count by their own clocks. The rule only refuses, so it was not model-checked.

To age nothing in a run until the key's quorum has answered was weighed too. An idle node that is first used in an outage would then refuse, which is when these gets matter most.

**It costs** a node that starts during an outage, with a wall clock that differs from the ring's time, the answers for the ranges that are down. One whose wall clock leads gives only plain gets for as long after its start as that lead is.
By reading, one coincidence is left: the ring's time leads the starter's wall clock by just what the thawed member missed, to within 0.5 s. Saving that lead would end it for a node that restarts, and is not built.

## The test

`a_reader_that_restarts_beside_a_thawed_member_counts_no_age_by_its_time` has the reader's wall clock right, 10 s behind and 35 s behind. It fails without the clause `a-step-leaves-old-ages-unknown`.
