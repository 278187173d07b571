# Seats for far readers

## The problem

The p99 of gets through every node was a lottery: 249, 294 and 298 ms in three rings of 600 real processes, and 294 among 20,000. The target is 265 in nine rings of ten.

On `wan.json` waits come in steps, so the p99 meets that when under 1% of gets take longer. A ninth of rosters had four seats in Europe and South America. Oceania then waits 290 ms for a quorum, and East Asia 240, or 290 through a hub.
Those rosters gave cold keys 0.45% of slow gets. The top key has 6% of all gets, so it added over 1% if it drew one. [Remoteness](placement.md) can't see this, as it judges each seat alone.

## What was built

After the seats are chosen as before, one may change hands. The range's 16 candidates stand in for the readers, and each ms over 200 that the farthest has to a quorum costs as much as 2 ms of one member's remoteness.
An exchange that crowds any zone is never made, so a roster survives whatever it survived before. The rule knows nothing of heat, so no range moves as keys heat and cool, and there is no new message or field.

It applies once all of a range's candidates run 0.5.1. Otherwise a new orderer could hand a range to an old one, which would move it back. An older entry node's guess is off by one seat at most.

## How it was measured

| tool | what it is |
| --- | --- |
| The model | A throwaway program with the nodes' own fit of positions: four rings of 3,000, no loss, and 6 ms added to each round trip. It draws the top 60 keys' rosters 200 times. |
| The small ring | `ringkeep-sim scale --nodes 2000 --keys 5000000 --records 5000 --ramp 1 --warm-up 4 --seconds 4 --churn none`, with a throwaway patch. Members reckon with ten times the ring and the gets, a key is hot from 70 of those a second, and round trips take the 6 ms more that real ones do. It takes a fifteenth of the work of 20,000 nodes, and shows the same lottery. It says nothing of addresses. |
| Real rings | 170 processes on emulated `wan.json` at 800 requests a second, three rings at a time on a quiet machine of 32 cores. A throwaway patch turned the exchange on in each running ring. |

Waits are p50 / p99 in ms. *Slow* is the part of gets over 265 ms.

## What it gains

| the small ring, seeds 1 to 12 | before | with the exchange |
| --- | --- | --- |
| p99 of gets | 255, 257, 260, 260, 265.2, 265.5, 274, 278, 298, 299, 300, 301 | 251, 252, 255, 256, 258, 258, 258, 259, 259, 262, 271, 283 |
| Rings within 265 ms | 4 | **10** |
| Slow: the mean; the worst ring | 1.29%; 2.36% | 0.85%; 1.41% |
| Median of gets | 137 to 145 | 138 to 146 |
| Writes | 157 to 161 / 326 to 329 | 158 to 161 / 325 to 328 |

Seeds 13 to 28 ran only once the rule was fixed. Before, 3 of them were within 265 ms, with p99s of 254 to 300 and 1.25% slow. With it **13 of 16** were, with 251 to 281 and 0.88%.
So it is 23 rings of 28, and **the target of nine in ten is missed.**

Seeds 5 and 7 had the worst rosters on `wan.json`, and so show the most that there is to gain elsewhere:

| p99 of gets | before | with the exchange |
| --- | --- | --- |
| `homes.json` | 301, 300 | 261, 260 |
| `flash` | 304, 305 | 283, 275 |
| `contended` | 305, 306 | 302, 301 |
| Measured cities, which have no lottery | 329, 328 | 328, 326 |

Writes and the busiest node's bytes changed by no more than between seeds. With us-east cut off from 1,000 such nodes, the rest served 100 and 99.90% before, and 100 and 99.93% after.
The scaling, twentyfold there, overloaded both alike, so their waits mean nothing.

One seed of 20,000 simulated nodes had an unlucky roster before, and **still misses**: gets went from 136 / 292 to 136 / 272, and cold ones from 128 / 247 to 128 / 244. Its second key keeps four seats in Europe and South America, which
gives half of its 1.15% of slow gets. The worst node met 1,051 addresses in 4 s before and 1,027 after, and the busiest sent 435 and 449 KB/s. That is the same command with `--nodes 20000 --records 50000 --ramp 3 --warm-up 6`, and nothing scaled or added.

| six real rings, 22 s each way | before | with the exchange |
| --- | --- | --- |
| Slow | 0.43, 1.21, 0.88, 0.59, 0.65, 0.54% | 0.53, 0.94, 0.41, 0.55, 0.59, 0.40% |
| p99 of gets | 247, 296, 251, 249, 249, 248 | 248, 251, 247, 248, 248, 246 |

All were linearizable, and no request failed. Rings so small have no hubs, so this confirms only the plain gets' part, and at 0.15 points where the model has 0.3.
Two earlier tries showed nothing. Six rings at once never finished forming. And six separate rings of 120 each way had 0.60% before and 0.69% after (with the steadier remoteness below), between 0.2 and 1.8:
so few nodes make about seven independent choices of seats, and their regions' shares vary too. Only the same ring before and after tells anything.

## What it costs

| by the model | `wan.json` | measured cities |
| --- | --- | --- |
| Copies for a join or a death, against ring order | 1.35 to 1.42 | 1.47 to 1.61 |
| Ranges that move one seat, once, as a ring upgrades | 24% | 30% |
| Ranges lost with the worst region or cluster | 0.01%, as before | 0.61 to 0.59% |

On the cities that is a tenth more copying for 2 ms. The real rings took 10 to 19 s to move, and had 0.75 to 2% of slow gets meanwhile, as readers guessed seats that were not yet taken.

## The options

The model's figures, on `wan.json`. The last column is the p99 of all gets that nine rings of ten stay within, taken at 99.2% to allow for losses.

| rule | slow cold gets | copies | seats that move once | nine of ten |
| --- | --- | --- | --- | --- |
| As it was | 0.45% | 1.35 | | 299 |
| Each node's true remoteness | 0.41% | 1.17 | | 281 |
| The farthest candidate's wait is a cost of each seat in turn | 0.15% | 1.44 | 4.9% | 252 |
| The same, from 0 ms and not from 200, at half the weight | 0.19% | 1.53 | 7.4% | 254 |
| **One exchange afterwards** | 0.16% | 1.42 | 3.4% | 252 |
| Each node publishes its farthest landmark, and those are the readers | 0.09% | 1.49 | 6.0% | 250 |
| Three exchanges for the same 64 readers in all ranges | 0.12% | 1.40 | 25% | 251 |

- **A cost of each seat in turn** was built first, and met the target in as many seeds. But it puts off a cost that is bound to come, by seating remote nodes for nothing. A unit test of remoteness caught that.
- **Published landmarks** add a position to every record in every table.
- **The same readers for all ranges** also lower the mean by 2 ms. But all nodes must agree on them, and all ranges move when they change.
- **Better seats for hot ranges alone** were not built. Readers, orderers and `check` would have to agree on heat, and cold keys would keep their 0.45%.
- **A steadier remoteness** took three quarters of a newcomer's figure from the median of its neighbours'. Copies fell from 1.35 to 1.23, which would have paid for the exchange.
  But a test of 60 nodes in two regions then served 14% when the smaller was cut off, where it asks for 20 to 90%. We take it that an early error lived on and gave that region most quorums, and did not trace it.

Three more were tried in the small ring, on top of the exchange, and left out:

| option | slow gets | why not |
| --- | --- | --- |
| Half again as many direct readers (`DIRECT_PART` at 1) | 1.41, 0.84, 0.93, 1.13% became 1.03, 0.62, 0.84, 0.93 | By calculation, 750 more addresses for a top key's members, who already meet 3,700 where the target is 3,000 |
| Fewer hot keys: from 140 gets a second, for 70 | 0.83, 0.84, 0.83, 1.13% became 0.70, 0.70, 0.87, 1.01. The medians fell from 144 to 146 ms to 139 to 142. | By calculation, such a key's members meet up to 3,800 strangers in 30 s, before their own. |
| A far reader with no spare member repeats its reads after 10 ms | 0.85% became 0.72 in the mean, and 11 rings of 12 met the target | A second mechanism in every get, for 3 ms. A repeat's answer could also overtake a long record, and have it fetched twice. |

## What stands in the way

- **A sixth of rings still miss.** In the three that we looked at, a top key keeps a roster that is far from Asia or Oceania. About 4% of ranges are far from Oceania: we take it that their candidates have too few near nodes, or no far reader.
- **Losses.** Oceania has just four members within 265 ms, so one lost packet of eight makes a get slow.
- **The median** of real gets was 151 ms, and this does nothing for it. Cold keys take 134, and a quarter of gets go through a hub, for 50 ms more. Only fewer hot keys helped, and those fill routers' tables.
- **The worst node's addresses and bytes** are as they were, and miss their targets of 3,000 and 300 KB/s.

`a_far_reader_gets_a_near_quorum_once_every_candidate_knows_that_rule` and `placement_survives_any_region_and_shortens_the_tail_at_a_bounded_cost` guard the gain.
