# Placing replicas by zones and distances

**Problem.** With one region of `wan.json` cut off, 14% of the others' requests failed, because 8% of ranges had a quorum there. Cold
gets sat at the floor of ring order, 295 ms at p99. A better placement had to be a function that any node can work out from its own
table, move at most half as much again as ring order, and load no node three times the mean.

All figures are from models: real positions and the real choice, with no messages. `cities` is a map of measured round trips between
208 cities. *Copies* is what one join moves, against ring order. *Cluster* is the share of ranges that lose their quorum with the
worst group of cities within 55 ms of one, up to 35% of the nodes.

[One seat may since change hands](seats-for-far-readers.md), for the sake of far readers.

## The choice

3,000 nodes, in a throwaway prototype. Gets are p50 / p99 in ms.

| placement | `wan.json` gets | copies | `cities` gets | copies | cluster |
| --- | --- | --- | --- | --- | --- |
| Ring order | 130 / 295 | 1.00 | 143 / 321 | 1.00 | 19% |
| Zones alone, radius 40 | 130 / 245 | 0.99 | 150 / 320 | 1.00 | 2.8% |
| Zones alone, radii 40 and 80 | 130 / 295 | 1.01 | 156 / 321 | 1.10 | 0.4% |
| Radius 40, and the best swaps for the 16 candidates as readers | 105 / 225 | 2.91 | 131 / 304 | 3.07 | 12% |
| The same, for eight far readers in the owner's record, and a cost for each place | 130 / 225 | 1.36 | 139 / 308 | 1.55 | 6.7% |
| Three radii, swaps for the candidates, a cost for each place (3aa832e) | 130 / 240 | 1.39 | 140 / 313 | 1.43 | 0.8% |
| The same with true round trips in place of positions | | | 141 / 313 | 1.50 | 0.6% |
| **Three radii, a published remoteness, a cost for each place** | 130 / 245 | 1.37 | 135 / 310 | 1.45 | 0.7% |

Zones alone move nothing extra, but push the median up, and their p99 on `wan.json` is on a knife edge: 0.9 and 1.0% of gets are over
260 ms. The free optimum moves three times as much, and it seeks out whatever looks like two regions and is one.

The search over swaps was built and landed first. In the simulator at 20,000 nodes its cold gets were 131 / 246 ms on `wan.json`, but
143 / 317 on `cities`. The guess was that positions were too rough. True round trips changed nothing: the slowest 1% of readers are in
cities with under 1% of the nodes each, and 16 candidates seldom include one. A number that each node publishes takes all readers into
account, doesn't change when a neighbour joins, and needs no search. It replaced the swaps in 96f4c79.

As landed, at 20,000 nodes with chosen IDs (`floors::figures`). The last four maps were not used for tuning, but for a check of the costs:

| map | gets, ring order | gets | writes | copies | worst region or cluster, before and after | most IDs held |
| --- | --- | --- | --- | --- | --- | --- |
| `wan.json` | 130 / 295 | 130 / 245 | 180 / 345 | 1.31 | 7.9%, 0.00% | 2.8 |
| `cities` | 144 / 322 | 137 / 309 | 199 / 418 | 1.46 | 19%, 0.71% | 2.9 |
| `cities`, skewed shares | 181 / 343 | 155 / 324 | 241 / 460 | 1.42 | 10%, 0.08% | 2.8 |
| 35% in asia-east | 140 / 295 | 135 / 295 | 212 / 377 | 1.22 | 19%, 0.04% | 2.8 |
| 35% in us-east | 105 / 245 | 130 / 245 | 177 / 335 | 1.35 | 20%, 0.03% | 2.8 |
| Equal regions | 170 / 325 | 165 / 295 | 242 / 377 | 1.33 | 6.9%, 0.00% | 2.8 |

**Missed.** The best 6 of 16, chosen with a true map and no bound on copying, give 126 / 288 on `cities`. Europe is nearly half of that
map, so some ranges have under four candidates outside it, and its largest clusters stay above 0.1%.

**Dropped.** An extra cost for the last four places, to spare central nodes, left the most IDs held at 2.4 to 2.9 and cost 2 ms. Three,
four and six dimensions fitted about equally well.

**Reads under leases** would cost one trip to the nearest replica, about 35 ms. They were turned down because an answer would then rest
on clocks: a replica that is paused, or whose clock runs slow, serves a value that a write has replaced. Every write would also wait for
all lease holders, or for a lease to end, which in a ring that loses 5% of its nodes an hour moves the tail from gets to writes.

### A fourth radius

A simulated cut of eu-west served 97.5% with one seed. The fifth hottest key had four seats there, though four of its candidates were in eu-east. Less their heights, those
two regions are 20 ms apart, and so were one zone at every radius. Once that zone had to have four seats, nothing preferred two and two to four and none.

| radii below 25 ms | ranges of 100,000 on `wan.json` that some region takes with it |
| --- | --- |
| None | 69 |
| 12 | 25 |
| **16** | 21 |
| 10 and 17; 8, 13 and 19 | 21; 18 |

Waits, load and copies stayed the same, on `cities` too, since a narrower zone counts only where a wider one is crowded already. All 21 that are left are in us-east, with no candidates
but there and in Europe. Its positions scatter by 20 ms, as fits trade height for distance, and that passes for two places. The choice even seeks those out.

We first left that, and the next seed met it. A whole round trip, heights and all, tells the two apart. It would take two slow lines in one town for far apart, so it is one more kind of zone and replaces none.
Of 120,000 ranges in twelve rings, some region took 85 at first, 32 with the fourth radius, 13, 12 and 21 with round trips of 38, 41 and 44 ms in its place, and 8 with both.

## Positions

Vivaldi's nodes follow each other's moving coordinates, so its space drifts and a published position goes stale. Here a node is fitted
to published positions alone. One node after another, that gives a median error of 3 ms on `wan.json` and 7 on `cities`, and one node
in twenty ever publishes a second time.

With real messages it first failed. A ring that starts at once fits everyone to one landmark, each in a direction of its own, and no
single move then gains enough to be published. Median and 90th percentile of the error after two minutes, on `wan.json`:

| | 48 nodes | 300 | 1,000 |
| --- | --- | --- | --- |
| All at once, from random starts | 50 / 143 | 40 / 94 | 32 / 94 |
| Fixed starts, and the first nodes in growing waves | 6 / 31 | 5 / 58 | 4 / 31 |
| Also the first twelve one at a time, and a refit of the earliest | 3 / 66 | 6 / 23 | 12 / 45 |
| **Also no node goes before its table is whole** | 4 / 39 | 4 / 16 | 4 / 11 |

The last step mattered because a newcomer with an empty table took itself for the first node, and began a second space.

## What the longer lists cost

Successor lists grew from 9 hosts to 18. A ring of 1,600 on overloaded hosts then no longer recovered from a cut: its slowest host got
17 pings a second for each node, and never caught up. Keeping the ring's own work to the first 9 hosts, and backing off pings to nodes
that send without answering, did not cure it. Each of the nodes that missed a slow one had asked up to 12 witnesses of its own. Now all
ask its next four successors, and six seeds recover in 9 to 15 s, where one never had and the others took 10 to 17.

The longer walk of a leaving node also met an old fault. A founder restored from its first day announces its first roster, and a peer
could hand that back to it as a seat that nobody would ever take away.

## What 22,000 real processes showed

The simulator starts large rings with their positions learned, and met the target for a lost region. Real processes served only 93.7%:
they had no positions ten minutes after the start. The ring had formed at 150 nodes a second, which is a storm of news throughout, and
first positions waited for calm and then went at 20 a second. They now wait for neither. In the ring's own test network, 3,000 nodes that
join at 140 a second all have a position 15 s after the last, off by 4 ms at the median and 19 at the 90th percentile.
