# A flash crowd collapsed in CI

> Superseded by [Reads wait for a full line, and reports don't](../decisions/reads-wait-for-a-full-line.md).

`a_flash_crowd_on_slow_lines_is_served_*` runs seeds in rounds of twelve until one meets its figures, and fails if any of them serves 99% or less. With 0.5.0's first fixes, seed 2 collapsed.
After an unrelated change to the clock, seed 2 passed, none of the first 24 met the figures, and seed 31 served 96.1%. Its busiest lines stayed full for ten seconds after the deaths.

All runs are simulated, with the test's own flags. "Slow" is the share of gets that took over a second just after the deaths.

| build | seeds | under 3% slow | met the figures | least served |
| --- | --- | --- | --- | --- |
| 0.4.1 | 0 to 35 | 6 | 1 | 99.4% |
| The first fixes | 0 to 35 | 5 | 2 | 96.1% |
| With the two rules against a crush | 0 to 35 | 9 | 1 | 99.7% |
| And with a clock that may be right left alone at its first setting | 0 to 11, and 24 | 4 | 0 | 86.7% |

## Options

| option | verdict |
| --- | --- |
| Allow a quota of collapses, or judge fewer seeds | No. That loosens a test because it failed. |
| Leave the sum out of a report whose reader has already served that version | Not built. A report without its record now has about 20 bytes more, which I took for the cause, but did not show. A get that is begun again under its tag could meet late reports with no sum, so it needs the model first. |
| The [two rules against a crush](../bugs/a-crush-behind-relays.md), which had been set aside | Taken. They aim at the same thing: repeats that keep a full line full. The first 300 seeds pass with them. |

With those rules came a looser form of the crush's expected failure. A second reader objected, and it is as it was.

The rules' gain is shown on crushes, and not here. With them, the seeds that the test runs would have passed it, by luck: after the next change to the clock, which a story needed, seed 2 served 86.7%.

## The test still fails

I first took it for a test that fails by chance on any build. But 0.4.1 collapsed in none of 36 seeds, and three of four later builds collapsed in some. Seed 2 is 0.4.1's worst too, and its busiest lines are full from the first second.
So it is probably a regression: a few more bytes on lines that had none to spare. Further small changes would only draw the seeds again, so none was made.

Next, run seed 2 without the reports' sums, to confirm the cause. If it is that, let a reader say that it has already served the version that it has, so that members leave the sum out.
Its cache holds only records that it has served. A get that is begun again must keep that knowledge.

    ringkeep-sim scale --records 2000 --churn none --warm-up 1 --nodes 300 --uplink 2 --workload flash --rate 8000 --keys 5000000 --seconds 12 --hottest die --hottest-members 3 --seed 2
