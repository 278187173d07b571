# Seeds that did not heal

All figures are simulated. Seed numbers are left out, since a seed's story changes with the code.

## The problem

Eleven seeds left the second release unhealed, and three checks had been loosened on the way to it. A seed replays only on the code that it
failed on, so each was diagnosed there.

| cause | mend |
| --- | --- |
| An owner counted a member as blank after its disk was back. It never sealed, while its beats had a quorum, so nobody replaced it. | The flag lasts only while the member says so. |
| A gateway's heartbeats kept a lone member settling. | They no longer put that off. |
| The simulator gave a woken machine's waiting inputs to its next run. | The product was right. The simulator drops them. |
| Ranges moved again at each step while nodes learned their positions. | A range waits until its candidates' positions stand. |
| A node with no peer table took reopened nodes for an outage, and moved nothing for ten minutes. | Better places no longer wait for that. |

The first three mends make eight of the seeds pass on the old code, and each has a scripted story. The last two change so much that their
three seeds tell other stories. Only the stricter audit covers them.

## The audit

It had accepted the product's own interim placement, so a range that never reached its best place passed.

| option | result |
| --- | --- |
| Demand the best holders within 30 s plus the time to copy | 48 of 3,000 seeds fail. Nodes still publish positions after the faults stop, and each changes what is best. |
| **Hold promise 8 to its own words by that deadline. Demand the best holders as long after the last new position, 120 s later at most.** | Chosen. It takes nothing from the product's placement but the positions. |

The clean-up limit is 120 s again, and the clock error 6 s.
