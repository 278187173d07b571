# The matrix

One seed of one fault had been passing for evidence. `ringkeep-sim matrix` puts ten seeds of three workloads on each network through four faults, and can fail.
[Another entry](figures-before-0.4.0.md#the-matrix) has its figures, which are of `b9c30fb` with the changes of `1418b00` and `ef5d460`. Everything here is simulated.
To save time, those runs had stages of 18 s, which left 2 s in which to judge promise 11. They have 20 and 4 again.

## Its shape and cost

| choice | why |
| --- | --- |
| Faults follow one another in one run | The ramp and the warm-up are paid once. A ring that is left weak by one fault also meets the next, which found two collapses. |
| 10,000 nodes | Requests are the cost, so 4,100 are no cheaper: 13 to 15 minutes of a core for a cut, either way. At 4,100 the full rate alone fills a 1 Mbit/s line, and a cut had a p99 of 660 to 720 ms. 20,000 passed 22 GB. |
| A miss names keys and members | The first such line explained a miss that had stood untraced: [a quorum in one region](../decisions/placement.md#a-fourth-radius). |

The profile is flat: no function has over 4%, and most are table lookups that miss the cache. We found nothing to cut but the cut-off side's retries, which were the product's own fault.

## What fails

All but one miss are on `homes.json`. Placement knows nothing of lines, so a top key often has two or three members on 1 to 3 Mbit/s.

| runs | what is known |
| --- | --- |
| `contended`, seed 4: three dead seats of the top key stay for half a minute | Traced. The key's new successor is no member, and has 1 Mbit/s. Stalled gets look the key up there. The owner needs a lookup of its own before it changes the roster, and got no answer for 11 s. |
| `contended`, seeds 4 and 6, in the cut | The top key's quorum was in the region that was cut off, 18 s after three newcomers had displaced members. Not traced. |
| `flash`, seed 6, in the cut | A slow member was needed for every quorum. Not traced. |
| `catalog` and `contended`, seed 3: 99.85% served | Lesser keys with three seats in the cut, and one that churn had just taken. No placement survives that. |
| A p99 of 401 to 490 ms | Gets of the top keys. Dead seats are replaced from 6 s on, and the share over 400 ms then takes until about 14 s to fall under 1%. |

## A swamped successor

A get of a hot key now makes no lookup while a holder answers. In a ring of 4,000 nodes or more, an owner whose lookup is overdue steers by its table. We did not measure the two apart.
With both, seed 4's dead seats are replaced, and from 15 s after the deaths 0.24% fail or take over 1 s, where 5.0% did. That still misses the limit of 0.12%: the new roster has three members on 1 Mbit/s.
Only that stage was run again. With the top key alone (`--keys 1`) the seats had been replaced in time all along, so no small test shows this.

## What was tried for the p99

One run each, of a cut of eu-west on `homes.json`.

| change | `flash`, seed 4 | `contended`, seed 0 | verdict |
| --- | --- | --- | --- |
| None | 497 ms | 750 ms; 1,531 of the top key's writes over 1 s | |
| A limit that was found only once is tried again soon (`27390a4`) | 650 | 820 | Out. Slow members overshoot sooner. |
| A line of 3 Mbit/s can be found choked | | 751; 8 writes | Kept |
| Also, hubs wait 40 ms at most for a slow spare | 505 | 886; none | Kept, for what follows the repair. From 16 s on, the share over 400 ms was about half. |

## At `c876121c`

No run of the matrix was made, for want of processor time. One smaller ordeal was, of its worst row with the top four keys alone. Two more were stopped unread.

```sh
ringkeep-sim scale --nodes 4100 --keys 4 --rate 8200 --records 1000 --workload contended --ramp 3 --warm-up 5 --network homes.json \
  --ordeal die,leave,displaced,cut --hottest-members 3 --cut-region eu-west --seed 44
```

It got over the deaths, leaves, displacement and return in time. In the cut it served 99.99%, and **missed with a p99 of gets of 541 ms**, which was not traced. Every get there is of a hot key, so that figure is harsher than the matrix's.
