# A one-way cut straight after a partition

Two real rings at R = 7 served nothing during a one-way cut that followed a partition of 21 s. The first guess was the excused seats, since those begin at 20 s. It was wrong.

We staged it in the simulator, on 7 to 14 nodes, 96 times. Each request was judged by whether a quorum of its key's newest roster was on its entry node's side. There were two causes.

## The roster had shrunk

With no host to replace them, the three that were cut off are dropped after 6 s, as promise 8 asks. The next cut can then split the four that are left evenly. Four of seven hosts
reach each other, but only two of four replicas, so the refusal is right. In a ring of seven or eight, every range has the same four, and so nothing is served.

Keeping seven seats would have served here, but then the loss of any one of the four stops every range during the partition. We kept the rule.

## A seal that its owner never heard of again

In larger rings, up to two fifths of the requests that had a quorum failed for as long as the cut lasted. That breaks promise 9.

1. The second cut lets an owner reach a node that belongs in its roster, and stops it hearing four of its members. The range is idle, so it has yet to notice.
2. It seals the newcomer in, in place of one of those four. They hear the seal, and finish it.
3. They are three of the next roster. The owner's side is four of it, and can never learn that it was chosen.

| before a newcomer is sealed in | runs that still failed 6 s or more into the cut | cost |
| --- | --- | --- |
| Nothing | 7 of the 64 with no gap between the cuts | |
| A new round of heartbeats, always | 0 of 64 | A round trip for each step of every join |
| A new round, unless one has just been answered | 0 of 64 | One round trip, for a range that was idle |

The sides are drawn from the run's random numbers, so they differ between the rows. The last is kept. A broken member's replacement does not wait, since its death has already shown who answers.

A cut that begins between that round and the seal does the same harm. A seal that may have been chosen must be finished, and nothing gets back across the cut to say
that it was, so no order of steps closes that window. The cut no longer brings the seal on, which is what made it common.
