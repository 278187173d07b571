# What the fixes of 0.4.1 cost

`bench/figures.py r3 fixed` ran on 39513486 and bc89a532 in turn, three times, on 32 cores. The machine's host was short of processor time in the last two rounds, so only the first is clean.

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| `r3`: thousands of requests a second | 218, 200, 154 | 200, 130, 141 |
| `fixed`: median wait in ms | 9.6, 15.8, 14.1 | 9.4, 20.2, 20.2 |
| `fixed`: p99 | 19, 39, 32 | 22, 48, 62 |
| `fixed`: µs of processor time a request | 47, 43, 44 | 46, 44, 43 |

It ran again on a88b19e0, on a quiet host.

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| `r3`: thousands of requests a second | 200, 238, 218 | 218, 200, 200 |
| `fixed`: median wait in ms | 9.6, 10.2, 10.4 | 7.8, 11.1, 13.9 |
| `fixed`: p99 | 20, 23, 22 | 23, 24, 30 |
| `fixed`: µs of processor time a request | 47, 47, 47 | 46, 45, 47 |

And on e6ea4b65, with every fix.

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| `r3`: thousands of requests a second | 200, 200, 238 | 200, 168, 200 |
| `fixed`: median wait in ms | 9.4, 8.5, 9.6 | 11.4, 10.9, 10.0 |
| `fixed`: p99 | 20, 17, 20 | 25, 24, 23 |
| `fixed`: µs of processor time a request | 46, 46, 46 | 45, 46, 46 |

The second sync of each batch has not been timed on a real disk, where it should cost most. Nor have waits across an internet.
