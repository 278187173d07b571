# Gets while a range mends

Gets missed three targets: their p99, the longest one after an owner's death, and [the matrix](../figures/the-matrix.md). A throwaway patch made each slow get print whom it had asked and every report.
All figures are simulated, one run each. The changes are `53263346`. They add about 300 lines to the core, and remove none of the hot keys' mechanisms.

## What the traces showed

| trace | change |
| --- | --- |
| For 6 s after a death, readers guess the *next* roster. With two deaths, three of their seven guesses were wrong, and each spare was asked only once the last was late. | If a likely member has gone lately, a get asks the old and the new placement at once, and asks a late member again (`serve/read/mending.rs`). |
| Half of the slow gets that were left had met a seal, which lasts 400 ms with a far owner. A hot range went through six in the 15 s after a cut. | [A get proves its answer under a seal](#under-a-seal). |
| With a bare quorum left, a member on 3 Mbit/s granted one read in 263 ms. It sent records as its fellows on 50 did, and kept half of its share for direct readers. | Records come from the members with room, and direct readers get only what the hubs' stamps leave. |
| A far reader of a key with 250 writes a second needs later reports from the near members, and asking took a second round trip: 480 to 550 ms. | Those members report once more after 100 ms, unless it has read again. |
| Remote readers pick hubs on their way. Those are central, and read only every 50 ms. | A reader from afar starts a round at once. |
| Members counted two gateways' reads as a crowd, so the gateways went through hubs. | A crowd is counted by its readers. |

### Under a seal

A sealed member used to report nothing, as the next roster may have moved on. But that roster can do nothing while a fresh majority of its seats has yet to hear of it.
So a sealed member now reports its state, with the seal's nonce and the seats that stay, and those that stay prove an answer as a majority of both rosters (`rules/proof/sealed.rs`).
The model makes every such get in every state. Its quick scenarios pass, and the long ones have not been run with it. It makes no slow get under a seal.

## Figures

The parts were measured apart only where a column says so.

**An owner's death.** `scale --nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none`, on seeds that were not traced. Gets of the dead owners' ranges, p99 and longest:

| seed | before | after |
| --- | --- | --- |
| 31 | 337, 580 ms | 296, **508** |
| 32 | 398, 696 | 296, 425 |
| 33 | 349, 609 | 296, 328 |

The 508 is a far reader that heard from neither source of the record, before the death was known. A second trip to its nearest member makes that, and only a third source for every far get would spare it.
Gets of other keys take 460 to 485 when two packets are lost. One took 1,063, and left no trace among the reads. Asking all, by itself, took the p99 of two other seeds from 471 and 352 to 428 and 298.

**Hot keys in a cut.** A ring with only the top four keys costs an eighth of the work: `scale --nodes 4100 --keys 4 --rate 8200 --records 1000 --workload contended --ramp 3 --warm-up 4 --seconds 18 --cut-region eu-west` on `homes.json`.
These seeds were traced. Gets over 400 ms, from 10 s on:

| seed | before | asking all, and sparing slow members | and seals, second reports and prompt rounds |
| --- | --- | --- | --- |
| 4 | 3.3% | 4.1% | 0.5% |
| 5 | 12.4% | 10.2% | 3.7% |
| 6 | 10.7% | 5.5% | 3.1% |

**The matrix** costs over a core-hour a run, so only two were made, of its worst row: `contended` on `homes.json`. Seed 9 passes. Seed 4 served 94.6% in the cut with a p99 of 9,500 ms, and now 99.91% with **556**.
Its top key then has seats on 1, 3 and 3 Mbit/s. Other work lies between those two figures.

**Two gateways**, with `--nodes 5000 --rate 34000 --gateways 2 --keys 5000000 --workload contended --seed 31` on `homes.json`: the p99 of gets went from 461 to 219 ms, and cold keys have 165.

## The p99 of all gets is still missed

`scale --nodes 20000 --keys 5000000 --records 50000 --ramp 3 --warm-up 7 --seconds 3`, seeds 201 to 203, had 264, 267 and 294 ms before, and 254, 271 and 294 after. That is no gain.

In seed 1, 2.1% of gets took over 265 ms. The top key alone had 1.08%, and cold keys from Oceania 0.38%. That key has three seats in Europe, three in North America and one in South America.
So Oceania waits 290 ms even when it goes direct, and Asia's 16% of the ring is in time only if it does. That is 3,200 more addresses in each member's router, where 1,400 are allowed.

We expected a flaw in the hubs, and it is the roster. Two ways are left, and neither was built:

- Choose a range's last seat for its remotest readers. [Choices by readers](placement.md#the-choice) cost copies, and this would move ranges at an upgrade.
- Let a reader ask only its quorum's last member itself, and hear the rest through a hub. That would admit three times as many.

## What failed

A new owner's members may need a repair before they take its stamp, and gets then waited up to 850 ms. Having the owner write each key again as it is read was tried. It showed no gain by itself,
and it hid the race that `a_higher_ballot_does_not_vouch_for_a_write_that_it_passed_over` stages, so it was taken out. The figures for deaths, for the four keys and for gateways are from builds that still had it.

## What it costs

The test of a flash crowd has every line at 2 Mbit/s, and kills three members. Over its seeds 0 to 3, gets that took over a second from 10 s on went from 0.1, 5, 22 and 8% to 7, 17, 21 and 16%.
Failed gets went from 0, 0, 4,246 and 0 to 0, 21, 525 and 0. That looked like twice as many, and more seeds did not bear it out.

These are means of the share of gets that took over 1 s: from 10 s on, and in the whole run. One seed's figure may be anywhere from 0 to 23%, so a difference under about 3 points says little.

| build | seeds 0, 1 and 3 to 8, which were tuned to | seeds 20 to 27 |
| --- | --- | --- |
| `4672ea5` | 5.5; 9.1% | 9.0; 10.0% |
| With the changes above | 10.1; 14.7% | 8.1; 12.1% |
| No late member is asked again | 4.9; 8.5% | |
| Only if it is the one late member | 8.0; 9.8% | |
| Only in a mending range, or if a quorum needs it | 8.9; 13.4% | |
| **Only if a quorum needs it** (`c876121c`) | 4.1; 10.8% | 7.9; 12.3% |

So the last rule's gain did not hold on fresh seeds. It stays as the simplest, being what [an upheaval](../bugs/a-cut-swamped-three-hosts.md) needs anyway. Over a whole run about a fifth more gets are slow than at `4672ea5`, in both sets, and that is not traced.
On three seeds, it did not help to spare only hot keys, only members that grant little, or only readers whose replies are mostly late.

## The longest gets after deaths

With `--kill 20` and seeds 1 to 5, the longest get of a run took 571 to 661 ms in four runs, and 1,009 in one. Two of those seeds had 437 and 500 when any three late members were asked again, so that rule may have been worth 100 ms here.

- Most had asked five members, of which two were dead or lost a packet, or had met a new owner's ballot. Either takes a second round trip.
- The longest was of an absent key, just after a new owner's sweeps. Six members reported it absent, again and again, and proved nothing. An absence can come back, so each of its stamps stands alone, and the sweeps had likely left all six different.
  Mending that needs a new rule of proof, or an owner that evens the stamps out sooner. Neither was built.
