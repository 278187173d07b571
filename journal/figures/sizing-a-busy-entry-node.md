# Sizing a busy entry node

**Problem.** A gateway that is given a site's whole load at once refused a third of it for three seconds. It then sent nearly half of its reads by a detour as well,
as it remembered 896 peers a generation, and took those that it had forgotten for unheard.

Each row is one run of `ringkeep-sim scale --nodes 3000 --gateways 1 --rate 68000 --keys 5000000 --records 50000 --warm-up 0 --seconds 5 --churn none`.

| build | refused, of 340,000 | over 1 s | detours in the fifth second | bytes of reports then, a request |
| --- | --- | --- | --- | --- |
| Before | 97,858 | 12,147 | 184,000 | 2,360 |
| After | 0 | 2,710, nearly all from the first second | 14,000 | 520 |

The parts were not measured apart. The last column is the cache's, and is flattered by a ring of 50,000 records.

## Options

| option | verdict |
| --- | --- |
| Give `--gateway` large tables, 200 Mbit/s and a window of 8,192 from its start | An earlier trial of it refused nothing. Not built: a gateway on a home line would send twenty times what that carries until its pings came back. |
| Measure the line in advance, with a burst of padding | Not tried. Jitter hides the queue of a short burst, and a long one is the flood itself. |
| **Grow as TCP does, and let requests wait meanwhile** | Chosen. The rate already trebled in each 100 ms and a round trip, so it needs under a second, and a Redis request may wait for two. |

Three things had refused requests that could have waited:

- The cap of 16,384 is a quarter of a second of that load. A gateway's is now eight times that, which costs nothing until it is used.
- The line was judged by the pace of its first half second. It is now judged once that pace has stopped doubling. The price is that a true flood is refused a period or two later.
- The window grew by about 1.6 in a round trip, and paused at each period's end. It now doubles while round trips show no queue.

Tables follow the most requests that were in hand in the last minute. A volunteer has one or two, so its tables are as before.

## What is left

The first second's requests wait for up to 1.9 s. A gateway on a slow line was not run; it has the same rate and window as a member, whose floods are tested.
