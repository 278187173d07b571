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

| option | verdict |
| --- | --- |
| Age nothing in a run until the key's quorum has answered it | An idle node that is first used in an outage would refuse, which is when these gets matter most. |
| Add each step back to every age | A ring whose time lags the wall clocks by a minute would never again serve an age under that. |
| Add it only for states from before the time that the node left | Chosen. A later state was vouched after the step, so no earlier freeze can hide in it. |

## The fix

The clock remembers what it showed at its last step back of over 0.5 s, and how far it is now behind that time. A state from before then is aged by the time that was left. Steps forward use the lead up.
Hearsay is deleted. Members and hubs answer other nodes as before, since those count by their own clocks. The rule only adds to ages, so it was not model-checked.

**It costs** a node whose wall clock leads the ring's time its short ages, for as long after a start as that lead is. Such gets become plain ones, and in an outage need an age that covers the lead.
A starter whose own wall clock lags the ring's time can't see that much of a freeze. That is the limit on the clock of the node that is asked.

## The test

`a_reader_that_restarts_beside_a_thawed_member_counts_no_age_by_its_time` fails without the clause `a-step-back-makes-no-state-younger`.
