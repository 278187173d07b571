# The baseline

The tag `baseline` (`06b05c9`) is the first commit that was right under faults. It routes every request by Chord's fingers.
Later work on speed is measured against it, in the same sitting, because figures from different days and machines can't be compared.

## It was right

On an 8-core machine, at that commit:

- `ringkeep-load bench acceptance` passed in full: 64 processes on 16 hosts, 1 million records, 300 s. None of 600,303 requests
  failed, and the history was linearizable. After `kill -9` of every node, the ring was ready in 1.3 s with nothing missing.
- A node holding 700,000 records took 41 MiB.
- Simulated lookups by fingers took 2.8, 4.5 and 6.7 hops at 100, 1,000 and 20,000 nodes. All 2,000 were right at each size.

## How fast it was

Real processes on a 32-core machine, three runs each. [docs/performance.md](../../docs/performance.md) has the method, the
commands and today's figures. T1, T2 and the second T4 row use the emulated internet.

| measure | median | worst |
| --- | --- | --- |
| T1: gets, p50 and p99 | 509 and 1,012 ms | 511 and 1,015 ms |
| T2: writes, p50 and p99 | 575 and 1,116 ms | 581 and 1,127 ms |
| T4 on loopback: writes resume; longest get | 326 ms; 1,166 ms | 349 ms; 1,321 ms |
| T4 on the internet: writes resume; longest get | 1,631 ms; 2,356 ms | 2,165 ms; 3,044 ms |
| T7: requests a second, 6 CPUs, R = 3 | 73,000 | 67,000 |
| T8: the median idle node of 500 | 720 B/s, 0.12% of a core, 14.0 MiB | 741 B/s, 0.12%, 14.0 MiB |

T1 and T2 rest on two runs, and their "median" is the mean of the two. The other run reached the 150 s allowed for it before it
printed its figures. Its history was linearizable. T7's best run was 95,000; etcd 3.5.16 reached 37,000, 54,000 and 62,000 in the same sitting.

## What went wrong in measuring it

- The first figures came from a machine that other work kept fully busy. There the p99 of gets was 2,125 ms, twice the true figure.
  Every report of the load tool therefore says how busy the machine was.
- The tag's own `bench t4 --wan` sends the victim's range more than its uplink can carry. Both sides are therefore driven by
  today's load tool, with `--binary` naming the tag's `ringkeep`.
