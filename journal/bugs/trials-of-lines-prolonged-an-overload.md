# Trials of lines prolonged an overload

**Found by** the simulator. Once other causes were mended, [a crush behind relays](a-crush-behind-relays.md) was the commonest failure. In seed 118 at 8267f190, two open nodes on slow lines ordered most ranges, and still refused writes 25 s after the excess.

**Cause.** An orderer whose line is full asks its fellows whether theirs are better, and each runs [a trial](../../docs/internals/bad-lines.md#slow-lines): 20 KB of ballast out, and as much back.
That also goes to the asker, and by way of relays, which may be the asker too. If no majority is better, the asker rested for 5 s and asked again. So the nodes with the least room kept everyone's ballast flowing.

**Fix.** A choked node whose inquiry has led nowhere rests for 30 s.

**Measure.** A ring of 9 to 14 nodes, all hidden that can be, is crushed as a seed would be. From 11 s to 19 s after the excess it gets 40 puts, beside the usual load. That is sooner than promise 11 asks, to have more misses to count.
Ideas were screened on the 24 of 60 rings that had a put take over 3 s, with 960 puts in all. The first row is biased by that choice.

| change | failed | over 3 s, or failed |
| --- | --- | --- |
| None | 39 | 240 |
| Questions go once a second, and not four times | 45 | 223 |
| A write that is 2 s old may wait 400 ms for the line | 49 | 224 |
| Four times the patience with an orderer that is heard | 47 | 261 |
| One request of a repair at a time on a full line | 26 | 202 |
| No seal that can wait while choked | 40 | 213 |
| A fellow on a slow line runs no trial for a choked one | 20 | 188 |
| All six | 9 | 233 |
| No trials at all | 2 | 88 |
| Trials, but no verdicts | 27 | 230 |
| Trials with no ballast | 7 | 106 |
| No ballast to or from hidden nodes | 7 | 115 |
| Fellows run no trial when asked | 4 | 120 |
| A choke starts no trial | 21 | 224 |
| 30 s of rest after any futile inquiry | 4 | 100 |
| The same, only if some fellow answered | 28 | 209 |
| **The same, only if choked** | 0 | 86 |

So it is the ballast, and not the handovers that verdicts bring. The rows without ballast or without fellows' trials could no longer find a slow line.

New rings gained much less than those 24.

| rings | | failed | rings with a failure | over 3 s, or failed | over 1 s, or failed |
| --- | --- | --- | --- | --- | --- |
| 90 with hidden nodes | before | 43 | 14 | 460 | 936 |
| | after | 70 | 17 | 369 | 732 |
| 150 more | before | 93 | 36 | 742 | 1,448 |
| | after | 45 | 17 | 459 | 1,123 |
| 60 with none hidden | before | 0 | 0 | 7 | 26 |
| | after | 0 | 0 | 11 | 31 |

Failures come in clusters, so their gain is in doubt. Slow puts fell by a fifth to a third in both sets. Seed 118 had already come to pass by another change's luck.

**Wrong guess.** That sealed members' reports filled the lines with rosters. They were 400 messages in 18 s.

**Test.** `a_choked_orderer_whose_fellows_are_no_better_off_soon_stops_asking_them`. It asked in 21 to 23 seconds of 40, and now in 9 to 11.

**Cost.** A line that is choked and really worse, and whose fellows' first answers are lost, is spared up to 25 s later. The tests of bad lines pass with their limits as they were.
