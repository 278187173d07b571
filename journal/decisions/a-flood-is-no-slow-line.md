# A flood is no slow line

## Problem

`internet-orderers-replaced` [failed CI by chance](../figures/scenarios-that-fail-ci-by-chance.md): an orderer whose line flooded called itself slow, and so did each stand-in.
Its gauge read three to five times its line. Beside a household's upload the same gauge first let the modem overflow for 5 s, and then held the node to a third of its line.

Printing the gauge at each ping, in the simulator, showed four faults.

| fault | mend |
| --- | --- |
| A queue lengthens the timeouts of the neighbours that are pinged, so others were chosen. A new neighbour's first round trip became its base, queue included. The gauge saw no queue, and grew. | Neighbours are ranked by their shortest round trip. A new base leaves out the median of the last three queues. |
| A strained node waited a second before its first cut, in case of a stall. On a busy machine every node is strained, and a second at three times the line overflows the modem. | A stall delays each later ping less. A queue that has grown in three spans running is cut at once. |
| A queue that did not drain was someone else's only if no ping at all had been lost. With 3% loss the rate was halved again and again. | A fifth may be lost. |
| The rate then stayed down until the base had aged, 5 to 10 s later. | A queue that stays level after a deep cut becomes part of the base. |

A trial that fails while the node sends over 3.8 Mbit/s now counts for nothing.

## Figures

Simulated. `a_flooded_orderer_does_not_take_its_line_for_slow` gives one range over twice the puts that its orderer can send on, for 8 s. 16 seeds, 89,600 puts:

| | seeds with a verdict | saved | refused | unknown |
| --- | --- | --- | --- | --- |
| Before | 15 | 47,143 | 29,354 | 13,103 |
| All mends | 0 | 70,096 | 19,482 | 22 |
| Without the cut of a growing queue | 0 | 65,977 | 23,618 | 5 |
| Without the rule on busy lines | 0 | 69,833 | 19,743 | 24 |

Either of those two ends the verdicts here. With neither, 20 seeds of 24 had one. Both stay: the first saves more puts, and the second does not rest on the gauge being right.
These runs also had changes that [were dropped](a-bare-quorum-is-mended-at-once.md#not-kept).

Sparing a detour's copies as soon as pings queue was tried too. It changed nothing that could be measured, in the flood or beside a cut.
