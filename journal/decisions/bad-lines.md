# Bad lines and cut paths

Figures are simulated, unless they say otherwise. [The docs](../../docs/internals/bad-lines.md) have the rules and the present figures.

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

The story of a half-mute ring then proved marginal: 10 of 40 seeds had a wait over 2 s. Each mend is on top of the last.

| cause | mend | seeds over 2 s |
| --- | --- | --- |
| All of a node's successors were deaf to it, and their silence halved its budget three times. | It pings only those that answer, its predecessor among them. | 3, and 5 after other changes |
| The heir gave a turn of 0.6 s to each earlier seat beyond the cut. | A seat that has ignored the canvass gets none. | 2 |
| Members doubted an owner that said it was adrift only once a write complained. | The beat itself raises the doubt. | 1 |

## Who judges a slow line

| option | result |
| --- | --- |
| Owners name their laggards | A remote node sits in few ranges, and had too few judges. |
| Lateness against the predicted distance | Wrong positions condemned healthy nodes. |
| Late or lost beats count against both ends, and each node compares its count with its fellows' (`2319bfd`) | Good for queues and loss, and blind to capacity. See below. |
| **A trial with ballast, against the fellows' own** (`7aac296`) | Chosen. It needs no load, so it also shows when the trouble is over. |

Beats are too small to see a throttle. Six real rings with one member at 128 kbit/s and puts of 20 KB found it slow after 9 to 20 s, and four of them flapped: no long value
got through to the spared node, so it took itself for idle and well, came back, and failed 4 to 8 more puts. A 1 Mbit/s owner was never judged at all. With trials, twenty real rings of twenty failed no put
from 30 s on, and three in all before that.

The verdict goes among the record's feature bits, the one part that 0.2.0 passes on without knowing it.

Twelve nodes, ten seeds, and writes from 15 s on. *Three narrow* is three neighbours at 1 Mbit/s under 140 requests a second, half of them for the first one's range.

| line | counting beats: median time to a verdict; failed | trials |
| --- | --- | --- |
| A queue of 2 s | 9 s; none | 5 s; none |
| 50% loss | 10 s; none | 4 s; none |
| 128 kbit/s | 12 s; 0.13% | 5 s; none |
| The same, values up to 40 KB | 16 s; 1% | 7 s; none |
| Three narrow | Never; 15% | 3 s; none |
| Every line with a queue of 1.5 s, or at 128 kbit/s | 12 and 29 needless changes of verdict | None |

### What the trial needed

| first try | what went wrong | now |
| --- | --- | --- |
| Ballast of two datagrams | A line with 30% loss passed too often, and took 28 s to find. The simulator also lost such a packet no more often than a short one. | Three, and loss counts for each datagram. |
| Three failures in a row | With 5% loss everywhere, 15 changes of verdict in 16 seeds | A near miss counts less than silence, which leaves 4. |
| Any complaint starts one | 330 trials in 20 s on 300 crowded lines | Two, a quarter of a second apart. |
| Only complaints and late quorums start one | A jammed owner was replaced, heard no more complaints, and went unjudged for 39 s. | Being replaced, and its own resends, count too. |
| Any fellow that passes vouches | With every line at 1 Mbit/s, the busy range went round them all: 54 changes in ten seeds. | For a choked node, only one whose ballast hardly queued: 4 to 6. |
| Spared nodes don't vouch | After three had been spared, a fourth bad line on real processes found no majority, and failed 90 writes. | They do. |
| With no fellows, a trial is passed | A jammed node held them all dead, and called itself well. | It proves nothing. |
| 500 ms | A line with 400 ms more and 20% loss passed if its fellows were near. | 400, and 500 once spared. |

Keeping the budget's pings away from the ballast gained nothing in five seeds.

### The first seconds

A verdict leaves the writes that were under way. Most failed in one way: the line overflowed, the members took the owner for dead, and what it had begun ended in doubt.

| change | writes that failed in the first 15 s, by itself |
| --- | --- |
| No new writes while several are overdue | 24 seeds: 308 to 65 on a lossy, late line; 96 to 43 at 128 kbit/s; 305 to 202 with three narrow |
| A weak stand-in of a choked owner is spared at once | 421 to 305 with three narrow |
| The gauge pings sooner once one ping has queued | 16 seeds: 277 to 92 with three narrow |
| A lost refusal is repeated on a full uplink, and resends thin out by the attempt's age | Ten seeds: 157 to 32 with three narrow |
| A line that is only choked drains in full before it hands over | Ten seeds: 52 to 1 with three narrow on one network |
| A queue of their own for refusals | 374 to 421, so it was dropped |

"Overdue" was at first a fixed time. With every line behind 1.5 s, that refused 46% of writes, against 2%. It is now relative to the writes before.

**Wrong guess:** that a resend's answer is a fair round trip. At 5% loss it drove timeouts to 2 s, and a write waited that long for a member that no quorum needed. With every line so, the p99 fell from 0.9 s to 0.6 without those two.

**The return needed care too.** One real run of two failed three writes 5 s after a long queue had ended. The node came back with its bad line's budget and refused them, and their entry nodes
gave up at once, by timeouts that were still 2 s. It now forgets that budget, and they go by the refusal's own round trip.

**What is left:** a node at 128 kbit/s can jam its own line with probes and pulses, since the budget never falls below 256. Its fellows' answers are then lost, and one seed in 30 had no verdict for a minute.

Not built: a replaced owner knows the version that each of its doubtful writes was to replace. If the new owner writes that very version again, the write is void. That would settle most of what is left, for keys that exist and are not busy.

## If the best-placed member always ordered writes

Distances alone, for 20,000 nodes on `wan.json` at R = 7, from `floors::figures`. The best-placed member is the one with the shortest mean wait.

| who orders | median | p99 |
| --- | --- | --- |
| The successor | 180 ms | 345 ms |
| The best-placed member | 142 ms | 312 ms |

That is a fifth at the median and a tenth in the tail. It would put the ordering on the central nodes, which already hold 2.3 times the mean of seats,
and change owners with positions. The successor stays the default.

## Gets beside a throttled owner

On real processes, with one node of eight at 128 kbit/s on `wan.json` and R = 3, gets through healthy nodes failed in three runs of five. No simulated test had mixed gets with such a line at R = 3.
One that does (`longest_get_beside_a_throttle`) showed two causes.

**Half-delivered writes.** The line drops most of what the owner sends, so a write reaches one member and not the other. One report is new and one old, which proves neither, and the owner's own is lost.
The get then goes to the owner. That is heard just often enough to stay for 2 to 8 s. Its heir takes another second to read the range, and the get followed it only once there was a void proof.

| option | verdict |
| --- | --- |
| Replace such an owner sooner | Not tried. It would leave more writes in doubt, and it is the same timing that keeps equally bad lines from taking turns. |
| The reader writes the newer state back | Not built. That write would lack the owner's mark, so a void proof could deny a write that was inherited. |
| A member relays the owner's own message, when a get names who lacks it | Chosen. It is a late duplicate, which the rules already allow, and 0.2.0 takes it as any relayed message. |

**A guess with no member in it.** Some nodes hold the throttled successor dead and others don't. Placement with and without it can share no healthy node, so a get asked only outsiders. Its lookups ended at the throttled node,
and were lost. Gets failed so for 10 s and more, long after the verdict. Now a get that a majority has answered, none of them a member, asks placement's whole window.

| simulated, 25 s each | runs with a get over 3 s | runs with a failed get |
| --- | --- | --- |
| Before | 27 of 96 | 1 of 96 |
| Writes are passed on | 1 of 96; 3 of 288 | 1 of 288 |
| And the search widens, once all have answered | 1 of 288 | 1 of 288 |
| Once a majority has, as the silent one may be the throttled node | 1 of 288 (seed 162: 4.6 s) | None |

With the third row's code, no get through a healthy node failed in six real runs of 45 s. With the last row's, four failed in one run of six, 2 to 4 s in, and the logs don't say why.
One write in a hundred was 20 KB there, which is too long to be passed on, but that is only a guess.

**What is left.** In two earlier real runs, writes failed for 22 and 61 s, long after the verdict. In the longer one's logs the stand-in held writes to one part of the range for 2 s and sent them back to the slow node, which still owned that part.
Why it was not handed over is not known, and the twelve runs did not show it. Gets of other owners' keys failed twice on real processes, and were not traced. Writes don't widen their search.
