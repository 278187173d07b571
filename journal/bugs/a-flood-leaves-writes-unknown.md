# A flood across an internet leaves writes unknown

- **Found by:** The [measurements of overload](../../docs/internals/overload.md) of 0.2.0, in which up to 3.3% of writes ended so.
- **How it shows:** 16 nodes share one core on the emulated internet, and are offered 20,000 requests a second. Of the writes, 3% ended unknown on b0075f4, and 4% on a18be24 beside it.
  One run of ddfe47c on a more crowded machine gave 17%, and served 1,387 a second where it had served 2,478 before the flood. That did not repeat.
- **Cause:** Not traced. [Admission](../decisions/admitting-by-deadline.md) narrows only once answers are slow, so writes that have begun may get none in time.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** The simulator's `known_issue_a_flood_across_an_internet_leaves_writes_unknown` is expected to fail. It replaces a test of real processes, which not every ring failed. There, four nodes on lines of 10 Mbit/s ended 186 to 814 of its 60,000 puts so, in six runs.
  On lines of 1 Gbit/s they ended none so, which points at the uplink's queue.

## One cause: a flooded owner takes its line for slow

`internet-upgrade` once failed 44 requests while all twelve nodes still ran 0.3.0. One node owned 35% of the ring, and 5,000 puts, 256 at a time, were more than its 10 Mbit/s.
It called itself slow, and so did its next two stand-ins. A script with that load showed the same in 6 of 6 runs, one of them on 0.3.0, all on a crowded machine.

The gauge is late. Under any strain, `may_be_chance` waits a second before it believes a queue, and the full modem drops most pings meanwhile. Dropped bytes count as delivered, so budgets rose to 240 Mbit/s.
Two trials failed behind the node's own traffic, often before the first cut. The simulator has no strain unless a story sets it, and then agrees.

| tried | simulated seeds with a verdict | real runs with one; their unknown writes | time to find a busy owner's queue of 2 s |
| --- | --- | --- | --- |
| Nothing | 45 of 60 | 3 of 3; 114 to 238 | 5 s |
| A trial doesn't count if a fast limit was just found | Not run with strain | 1 of 1; 60 | |
| Nor while a fast sender's pings are late | 4 of 60 | 1 of 3; 1 to 22 | 12 s, and over 29 s in one seed of ten |
| Either only puts the verdict off by 3 s | 17 of 60 | 3 of 4; 0 to 92 | 8 s |
| The budget doesn't grow on a ping that queued | 7 of 10 | With the third row: 0 of 3; 0 to 26 | |

None was kept, as each that helps makes a real bad line last longer. The fourth is the commit "Try putting off a slow verdict while a node floods its own line".
My wrong guess was that the gauge had found the limit, and only the judge was hasty. A fix must make the gauge count only bytes that arrived.
The test is `known_issue_a_flooded_owner_takes_its_line_for_slow`.

**The scenarios were wrong too.** They allowed no failure during what was a flood, where promise 11 allows refusals. Across an internet they now load the same keys 64 at a time, which failed none in two runs and was no slower.
`internet-upgrade` also counted seven roster changes as flapping. A range moves to a better place once its candidates have been steady for 6 s, and the count began 2 s after a series of restarts had healed.
A whole range had been copied to a central node in the last 18 s. It now waits for those moves first, as `cut-neighbours` does.
