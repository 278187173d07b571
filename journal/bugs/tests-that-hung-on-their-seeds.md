# Tests that hung on their seeds

**Problem.** Any change of the protocol shifts a run's random draws. The long stories demanded figures of pinned seeds that
[other seeds miss](../figures/figures-that-some-seeds-miss.md), so a harmless change would fail CI about three times in four (calculated).
A test could also go blind: a pinned seed that once showed a bug passes for ever once it tells another story.

**How they were found.** `RINGKEEP_RESHUFFLE=N` mixes N into every world's seed. The 318 short tests ran on up to 40 reshuffles each, for 2 s of processor time,
so about 70 of the slower ones got under ten. The guess was that only the long stories were lucky. Thirteen short ones were too.
The other long stories got 3 to 40 reshuffles, which showed two more. The two largest rings got only one.

| option | verdict |
| --- | --- |
| Pin new seeds after each change | Rejected. That is rerunning until it passes, and hides a change for the worse. |
| Loosen the limits until all seeds pass | Rejected. The flash crowd's would go from 1% of gets to 20%. |
| A random stream for each node or link | Not tried. One more packet would still shift every later draw on its link. |
| Keep the limits, and count the seeds that miss | Chosen. |

## The limits

Safety is demanded of every seed. The count of misses has a limit that chance passes once in 10,000 runs. A binomial sum would take the measured rate for exact,
and so allow no miss after 0 of 200. The sum is beta-binomial instead. All rates are of 0.3.0's protocol (2b071f9), and no seed broke a promise of safety.

| story | measured misses | may miss | true rate that fails half of all runs |
| --- | --- | --- | --- |
| Gets beside a throttled owner | 3 of 600 | 5 of 60 | 10% |
| Long puts to a throttled owner | 13 of 400 | 10 of 60 | 18% |
| A burst that asks for long previous values | 0 of 200 | 2 of 14; it was 5 of 12 | 19% |
| Three narrow uplinks and a fourth bad line | 26 of 200 | 16 of 40 | 42% |
| Gets while members stop | 5 of 60 | 11 of 24 | 48% |
| No request waits 1.5 s amid leaves and joins | 8 of 76 | 11 of 24 | 48% |
| A reboot copies under 1%; in the miss, the node held only 1.6 KB | 1 of 92 | 4 of 12 | 38% |
| An ordeal of 60 nodes | 5 of 60 | 14 of 35 | 42% |
| A flash crowd | 13 of 20 | 51 of 52 | 99% |
| A deaf owner is replaced in 2 s | 11 of 200 | 8 of 24 | 36% |
| No put of a burst ends unknown | 43 of 200 | 17 of 30 | 59% |
| A detour ends at once | 56 of 200 | 50 of 100 | 51% |
| The right disk is believed after an old one ran | 117 of 200 | 50 of 60 | 84% |
| A reply to an earlier fetch: the race is not staged | 7 of 200 | 5 of 12 | 46% |

So these tests see a rate that grows severalfold, and not one that doubles. `RINGKEEP_SEEDS=N` measures more finely.
A flash crowd costs 28 s a seed. Its test demands only what the old one did, that some seed meets the figures, and also that none collapses.

The deaf owner, the burst and the right disk are open bugs that lucky seeds had hidden. In the last, a laggard that still owns its range goes on sweeping the old disk, which
probably counts as progress. The range refuses, and no answer is wrong. The first two were not traced.
[A second look](../figures/checking-the-replaced-tests.md) gave the other misses their tests.

## Pinned seeds of campaigns

Five were expected to fail. Three of those had two copies. 20270113005645 and 20270113026243 are open, replay on 2b071f9 only, and are now staged.
Five more guarded [a fix](a-restarted-node-forgot-a-sealed-run.md), which now has scripts and named clauses.

The clause remover never went by pinned seeds, but each script had one. It now tries a clause's script on up to 40 reshuffles.

## Python's expected failures

They passed whatever failed, and also if nothing did. The full disk with no reserve showed in only 3 of 6 runs, so it now tries up to 14 times.
