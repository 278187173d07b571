# A region's cut leaves more time for requests

**Problem.** With 26% of [20,000 real nodes](../figures/where-the-time-goes.md#the-third-run) cut off at the full rate, 6.8% of the others' requests failed or took over 1 s in the first 10 s, and the p99 of gets after that was 740 ms.
The targets are 2% and 400. The median machine went from 32% busy to 72%. This follows [a-cut-swamped-three-hosts.md](../bugs/a-cut-swamped-three-hosts.md).

## Where the work went

Simulated hosts used to have nodes of every region, so the cut-off side's work fell on the others. `--regional-hosts` gives each one region, as the real run did. Hosts that are 35% busy when calm, with a tenth of them at half speed, then show what the real ones did: 4.5% in the first 10 s.

```sh
ringkeep-sim scale --nodes 2000 --hosts 50 --regional-hosts --cores 3 --weak-hosts 5 --records 200000 --ramp 4 --warm-up 3 --cut-region eu-west --cut-for 25 --seconds 25 --progress
```

| a node outside the cut, each second | calm | second 1 | 2 | 3 | 4 | 6 | 9 | 12 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hosts are busy, % | 35 | 49 | 84 | 91 | 87 | 60 | 79 | 53 | 42 |
| Turns on a processor | 59 | 75 | 98 | 79 | 76 | 88 | 85 | 78 | 66 |
| Packets sent | 48 | 81 | 148 | 147 | 121 | 85 | 103 | 71 | 58 |
| Reads and reports | 35 | 37 | 43 | 47 | 47 | 46 | 47 | 43 | 39 |
| Pings, their answers, and calls on witnesses | 2 | 23 | 33 | 17 | 11 | 6 | 8 | 3 | 2 |
| Elections' probes and opinions | 0 | 5 | 21 | 7 | 1 | 1 | 0 | 0 | 0 |
| News, with acknowledgements | 0 | 3 | 16 | 24 | 9 | 4 | 0 | 0 | 0 |
| Beats, sweeps, new rosters, and the replies | 0 | 2 | 22 | 35 | 32 | 15 | 35 | 12 | 4 |
| KB of copies and sweeps | 0 | 0 | 0 | 1 | 40 | 1 | 35 | 1 | 0 |

There are two peaks. The first is finding the dead, electing orderers for a quarter of the ranges, and mending those that have no member to spare. The second comes 6 s later, when every other range replaces its dead at once.

**Why the slow requests were slow.** About 0.5% are writes whose orderer was cut off, in the second or so that an election takes. Most of the rest entered by the two weakest hosts, which had little to spare when calm.
They fell over a second behind in the first peak, and the second came before they had caught up. What they handle is mostly sent to them, so they can't shed it. The ring has to send less.

In the simulator's own profile of those 10 s, an orderer's steering took a sixth of the protocol's time. It chose the range's holders twice at each reply and each timer.

## What was tried

Each alone, on 780 nodes that take their ring for large and have a large ring's turns: 30 hosts of 2 cores, three of them weak, seed 0. Two runs that differ in nothing that matters give the noise.
The commit "Try ways to give nodes less to do in a region's cut, behind switches" has them all.

| change | packets that a node sends in 10 s; calm is 480 | failed or over 1 s in those | p99 of gets in the next 10 s | verdict |
| --- | --- | --- | --- | --- |
| None | 1,030; 1,046 | 3.9; 4.5% | 820; 1,066 | |
| Ranges with a member to spare take turns, 6 to 18 s after the deaths | 976 | 3.1% | 355 | **Kept** |
| With that, no sweep goes to the dead, and a write that only they miss brings no pass | 955. Sweeps fall from 29 to 19. | 2.8% | 356 | **Kept** |
| No beat is repeated to the dead | 1,005. Beats fall from 90 to 71. | 4.0% | 883 | **Kept** |
| A death starts one round of beats, and not one each 0.5 s until the member counts as silent | 1,017. Beats fall to 77. | 4.4% | 1,381 | **Kept** |
| Word of new neighbours starts a round only if a member is among the changes | 1,008. Beats fall to 83. | 4.0% | 959 | Dropped: about the noise |
| A poll's later rounds are smaller | 1,025 | 4.1% | 1,382 | Dropped |
| And a second poll within 5 s waits until a verdict needs it | 1,003. Pings fall from 72 to 66. | 3.4% | 470 | Dropped. Beside the rest it saved about 5 packets, and a node would know later that it is cut off. |
| Turns of 6 to 42 s, against 6 to 18, beside the changes to beats and polls | 934, against 944 | 3.0%, against 2.9 | 322, against 354 | Dropped. A dead seat would keep its vote past the 30 s that we promise. |
| Gets ask former members for as long as the turns last | The same | The same | 353, against 364 | Dropped |
| **Those that were kept, with those on neighbours and polls** | **898** | **2.6%** | **362** | |

Four more changes save processor time or wake-ups, which those hosts don't count, or save only in a larger ring.

| change | gain |
| --- | --- |
| A batch that is mostly deaths goes in messages of three datagrams, each acknowledged once. That needs no new message. | The overlay alone, with 26% of 10,000 cut off: in the two seconds of news a node hears 72 packets, against 113, and sends 114 datagrams, against 136. |
| A stranger's death or restart starts no round of the replica's timers. | That was a round for each message of news, in a calm ring too. |
| A claim keeps its last choice of holders (`claim/seating.rs`). | Choosing was 8% of the simulator's time in the cut. |
| The list of absent nodes is searched without reading their records, and only for a brief that the table can't spell out. | That search was 5% of the protocol's thread in [the second real run](../figures/where-the-time-goes.md#the-second-run). Not measured alone. |

**Not built: a cut as one piece of news,** such as a region's name or a bitmap over the table. Nodes don't agree on regions, and a bitmap needs equal tables just when they all differ. Each node must drop each entry in any case.

## On seeds that were not tuned to

The same ring, with the load on through a return. Each cell is before, and then with all that was kept. These runs' histories were not checked; those of the tests and of the twelve below were.

| seed | failed or over 1 s in the first 10 s | p99 of gets from then on | the cut lasted | failed or over 1 s in the 25 s after it healed |
| --- | --- | --- | --- | --- |
| 1 | 4.1; 3.1% | 315; 317 | 25 s | 0.74; 0.77% |
| 2 | 2.4; 2.4% | 313; 315 | 25 s | 0.88; 0.92% |
| 3 | 2.8; 2.1% | 314; 316 | 25 s, and 45 | 0.50; 0.68%. 0.77; 0.75% |
| 4 | 4.0; 3.5% | 265; 297 | 25 s, and 45 | 0.19; 0.43%. 0.40; 0.62% |
| 5 | 1.9; 1.5% | 312; 316 | 45 s | 1.27; 1.18% |

**So the gain is about a sixth, from 3.1% to 2.5%, and the target of 2% is missed.** Seed 0 had the weakest host, and only there did the second peak set the p99. A return is no better, and in seed 4 worse, which I did not trace.

With 100 nodes to a core and an eighth of the hosts cut off for 8 s, twelve seeds each had 73 to 131 new rosters, against 163 to 399. All copies were in place 26 to 37 s after the load ended, against 29 to 40.
The simulator's processor time for those runs fell from 78 to 99 s to 70 to 91, on a quiet machine of 32 cores. That is all of the changes together.

## What it costs

- After an outage in a large ring, a range with five or six live members has its dead replaced 6 s later on average, and 12 s at most. Its copy was gentle already. One more death ends the wait, if it leaves none to spare.
- Ordinary deaths are served as before. With 20 of 1,000 killed, in seeds 1 to 3, writes resumed within 1.09, 1.13 and 1.32 s with both builds. The longest gets were 499, 476 and 1,027 ms, against 451, 478 and 1,264.
  All copies were in place 16, 9 and 8 s after the load ended, against 10, 9 and 14.
- Gets guess wrong for longer: from 10 to 20 s into the cut their median is about 160 ms, against 140.

**Tests.** `a_regions_cut_leaves_its_first_seconds_to_requests`, and `many_deaths_are_told_in_few_packets_and_stir_only_their_neighbours`.

## What stands in the way

The first peak is hardly lower: 85% busy, against 88. It has no one cause. Reads of the dead, pings, elections, news and the mending of ranges with none to spare each make a tenth to a fifth of it, and none can wait.
A host that is over three quarters busy when calm still falls behind for some seconds.
