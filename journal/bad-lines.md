# Bad lines and cut paths

Figures are simulated, unless they say otherwise. [The docs](../docs/bad-lines.md) have the rules and the present figures.

## One-way cuts

Writes through entry nodes that could not reach the owner took 3 to 8 s, or failed. Over 36 seeds none now fails, and the longest takes 1.3 s.
On real processes, `cut-one-way` failed one run in thirteen, and now passed 40 of 40.

| cause | mend |
| --- | --- |
| An entry node that still heard the owner asked nobody to relay. | The owner's fellows take turns. |
| Only a relayed message's receiver knows that the direct copy never came. | It says so. |
| Replies went through a relay that was out of reach. | A detour through a node in reach is kept. |
| The budget pinged neighbours that were cut off, and took the silence for a full line. | It pings those that answer. |
| A deaf owner's beats kept its members loyal. | The beats say that it is adrift. |

## Who judges a slow line

| option | result |
| --- | --- |
| Owners name their laggards | A remote node sits in few ranges, and had too few judges. |
| Lateness against the predicted distance | Wrong positions condemned healthy nodes. |
| **Lags count against both ends, and each node compares its count with its fellows'** | Chosen. A bad line lags with everyone, and each fellow with one. No verdict came with every line at 200 or 600 ms, or at 1, 2 or 15% loss. |

The verdict goes among the record's feature bits, the one part that 0.2.0 passes on without knowing it.

Three wrong guesses:

- That a short probation would do. A throttled line is well because it is spared, and flapped. It now waits five minutes while writes come.
- That any accept shows that writes come. Packets that had been held for 20 s kept idle nodes on probation, in 3 seeds of 30,000.
- That heartbeats show all. They go ahead of writes. With 10% loss the budget fell to its floor, the beats looked well, and 441 of 12,000
  puts failed. Refusals on such a line now count as lags.

## If the best-placed member always ordered writes

Distances alone, for 20,000 nodes on `wan.json` at R = 7, from `floors::figures`. The best-placed member is the one with the shortest mean wait.

| who orders | median | p99 |
| --- | --- | --- |
| The successor | 180 ms | 345 ms |
| The best-placed member | 142 ms | 312 ms |

That is a fifth at the median and a tenth in the tail. It would put the ordering on the central nodes, which already hold 2.3 times the mean of seats,
and change owners with positions. The successor stays the default.
