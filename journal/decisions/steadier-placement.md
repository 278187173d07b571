# Steadier placement: weighed, and not built

**Problem.** With [caches](a-cache-that-counts-for-nothing.md), a node that comes back costs little. A death and a join still cost twice what the dead node held: the newcomer takes
seats from sound members, and each event shifts the last of 16 candidates in or out.

## Measured

Twenty real nodes with 10,000 keys a range of random values, on the emulated `wan.json`, at `b7f48970`. It is one run. Release 0.3.0's figures are from an earlier one.

| copied, over what the absent or dead held | 0.3.0 | with caches | target |
| --- | --- | --- | --- |
| A crash of 45 s | 1.1 to 1.25 | 1.3 | |
| The same node again | 1.2 | **0.04** | 0.02 |
| Four deaths and four joins | 2.57 | **1.96** | 1.25 |

Of the second crash's 1.5 MB, 1.2 went to one node at the pace of a gentle move. Most likely the absence had shifted that range's candidates.

A second run, at `a91052c1` and with other node IDs, gave 1.2, under 0.02 and **2.3**. No request failed in it.

## Modelled

A model of 600 nodes scaled to 20,000, with ranges of 53 MB. It is not in this repository. Figures are GB copied by a node in a month, and the mean of three seeds where three columns are filled.
*Rank* adds to a candidate's cost for each other candidate that first joined before it. An *arc* takes the candidates within so many mean gaps.

| rule | `steady` | `nightly` | `rough` | cold get: mean, p99 in ms |
| --- | --- | --- | --- | --- |
| Target | 18 | 10 | 50 | |
| 0.3.0 | 36 | 30 | 190 | 137, 243 |
| **Caches, and copies called off, as now** | **22.9** | **10.1** | **51.8** | 137, 243 |
| 16 ms a place along the ring, for 4 | 21.5 | | | 142, 246 |
| Rank at 8 ms | 18.8 | 9.1 | 42.0 | 139, 244 |
| Rank at 12 ms | 18.9 | 8.9 | 41.4 | 141, 246 |
| The same, with any absence making a node new (one seed) | 19.0 | 12.1 | 62.1 | 141, 247 |
| Rank at 12 ms, and 15 ms more for each place past the eighth | 18.0 | | | 141, 245 |
| An arc of 13 gaps | 20.8 | | | 138, 244 |
| An arc of 14 gaps, rank at 8 ms, and 2 ms a place | 17.1 | | | 140, 245 |

With a new voter 9 s after each departure, the model loses 0.008 to 0.009 quorums a year under `nightly`. No real run can confirm that.

- **A wrong guess:** that a node should lose its rank by being away. It then gives up seats for which it has the records, which is worse than no rank at all.
- A cost for each hour of age has no bound, and would outweigh remoteness in a ring that is years old. A rank stays under 16.
- An arc needs all nodes to agree on the ring's size, and leaves fewer candidates to keep a quorum out of one region.

## What to build

Rank at 8 ms. A node that holds nothing, in a ring that requires 0.4.0, notes the time on its disk and publishes it in its profile. A node without one counts as the oldest.
So an upgrade moves no range, and a ring with nodes of 0.3.0 has one rule throughout. Like remoteness, it would apply only where the candidates are not all in one place.
Its price is that newcomers relieve old nodes less: the lightest tenth of nodes hold 47 MB, where they now hold 108, caches included.
