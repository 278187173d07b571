# A flash crowd collapsed in CI

`a_flash_crowd_on_slow_lines_is_served_*` runs seeds in rounds of twelve until one meets its figures, and fails if any of them serves 99% or less. With 0.5.0's first fixes, seed 2 collapsed.
After an unrelated change to the clock, seed 2 passed, none of the first 24 met the figures, and seed 31 served 96.1%. Its busiest lines stayed full for ten seconds after the deaths.

All runs are simulated, with the test's own flags. "Slow" is the share of gets that took over a second just after the deaths.

| build | seeds | under 3% slow | met the figures | least served |
| --- | --- | --- | --- | --- |
| 0.4.1 | 7, four of them picked as bad ones | 1 | 1 | 99.4% |
| The first fixes | 0 to 35 | 5 | 2 | 96.1% |
| With the two rules against a crush | 0 to 35 | 9 | 1 | 99.7% |

## Options

| option | verdict |
| --- | --- |
| Allow a quota of collapses, or judge fewer seeds | No. That loosens a test because it failed. |
| Leave the sum out of a report whose reader has already served that version | Not built. A report without its record now has about 20 bytes more, which I took for the cause, but did not show. A get that is begun again under its tag could meet late reports with no sum, so it needs the model first. |
| The [two rules against a crush](../bugs/a-crush-behind-relays.md), which had been set aside | Taken. They aim at the same thing: repeats that keep a full line full. The first 300 seeds pass with them. |

With those rules came a looser form of the crush's expected failure. A second reader objected, and it is as it was.

The differences in the table are within chance. The rules' gain is shown on crushes, and not here. The test now passes since seed 24 meets its figures, with 128 slow gets where 141 would miss.
So it can fail again at any change of the protocol, and the collapse is not mended. Whether 0.4.1 collapses as often was not measured.
