# A flash crowd seldom meets its figures

> Superseded by [Reads wait for a full line, and reports don't](../decisions/reads-wait-for-a-full-line.md).

**Found by** counting the seeds that its test needed. It passed on any one of 52, and 7 of 20 had met the figures when it was written. This is open. No answer was wrong.

Seeds 0 to 11 ran with `--progress`, which makes each tell another story than in the test. A *slow* get takes over 1 s, from 10 s after the three deaths. The figures are no failed get, and under 1% slow.

| | 0.4.0 | 96663eed |
| --- | --- | --- |
| Seeds that meet both | 3 | 1 |
| Seeds with a failed get | 4 | 9 |
| Slow gets, mean of the seeds | 7.8% | 12.5% |
| Served from 10 s on, worst seed | 99.80% | 99.77% |

So 0.4.0 mostly misses too, and it has probably got worse since. One seed's share is anywhere from 0 to 25%.

## Why it misses

Seeds 1 and 2 were traced at the top key's members.

- The survivors' lines are full of other work. One was sent about 2,000 reads a second of lesser keys, two or three for each get, and sent 150 accepts.
- Hot keys then share an eighth of the line, equally. Such a member answered about 20 of the top key's 220 hub reads a second, and ignored the rest. Every survivor is needed for a quorum.
- Routes of 700 bytes were often over half of what it did send.

## Tried

Each row is six seeds, chosen for missing, so a gain is overstated. The first group is seeds 1, 2, 3, 5, 6 and 7, and the second has 9 for 2.

| change | slow gets | seeds that fail a request from 10 s on |
| --- | --- | --- |
| None | 16.9% | 2 |
| No postmarks on reports, to find the regression | 15.1% | 1 |
| Hot keys' reports have a queue of their own, and renew their readers' routes | 12.1% | 3 |
| Also, a key's share follows its gets | 10.8% | 5 |
| Also, hot keys get a third of the line | 8.5% | 5 |
| None, second group | 15.3% | 1 |
| A get asks for its owner only once, as in 0.4.0 | 15.7% | 1 |
| That, and reports renew routes | 14.8% | 2 |
| Only the share by gets, and a third of the line | 10.5% | 2 |

Without postmarks, two of the six seeds had a failed get, where five had. So their six bytes likely explain some failures, but not the slow gets, whose rise was not explained.
What speeds the hot key fails requests in more seeds, so nothing was kept.

**To try next.** Cut the repeated reads of lesser keys, which are what fills the lines.

## The test

c8c00172 ceased to demand that any seed meets the figures. A second reader found that weaker, so the demand is back: one of 52. Each seed must now also have a median get under 400 ms.
If one seed in 16 meets the figures, a change of the protocol fails it by chance about one time in 30.

Its seeds run twelve at a time. Since 364b4e64, `demand_no_worse` spun for ever if more seeds of its second round met their figures than it needed.
`a_story_that_mostly_misses_ends_*` hangs without that mend.
