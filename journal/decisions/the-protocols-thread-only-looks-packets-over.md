# The protocol's thread only looks a lane's packets over

## The problem

Among real members a gateway took 491 / 752 ms at 68,000 requests a second, with a quarter of its cores idle. It had 17 busy threads on eight cores, and [they queued for over four cores' worth](../figures/the-rigs-threads-were-not-the-gateways-trouble.md).
The thread `ring` ran or queued for nine tenths of its time. It took 512 requests a round, so any round over 7.5 ms left more in its inbox.

A third of its profile was the way out: it merged each lane's outbox into its own, and went over that four times, for the trace, the budget, postmarks and packets. Each pass met cold memory that another core had written.
A message is 368 bytes in memory, so a read of 30 bytes on the wire was a list of 736, made on one thread and freed on a third.

## Options

| option | verdict |
| --- | --- |
| Ports give requests straight to lanes | Not built. A request must be dated where missed time is found, and that is under 1 µs of `ring`'s six (by its profile). |
| Hatches give replies straight to lanes, and a copy of each postmark to `ring` | Not built. A vote could then count before its own postmark had opened an inquiry. |
| Lanes send their reads themselves, within an allowance | Not built. It would save one hand-off, about 2 ms. But any recovery or hidden node in the ring calls for a look at each packet, so Tidewell would seldom have it. |
| **Lay lone reads and replies side by side, and have `ring` look each over where it lies** | Chosen. The same two functions screen a reply on either way, `begin_packet` and `disregards`. A read that needs anything but the common postmark goes the usual way. |
| **4,096 requests a round while lanes are open** | Chosen |
| **One thread for each lane, which also keeps a hatch** | Chosen. There is one fewer than cores, where there were half as many again as cores. |
| Pin each of those to a core | Tried. Gets took 370 / 772 and 304 / 543, against 517 / 838 and 271 / 484 in the same two runs. Of 110,000 it served 110,000 and 99,000, against 110,000 and 106,000. |
| Rests of 2 ms for the ports, not 8 | Tried. Medians were 370, 321 and 772, against 517, 271 and 740, and the ports took about 1 µs more. Those cores were too full to show a gain of a few milliseconds. |
| No narrower window for a lane that is short of processors (`is_swamped`) | Tried once. It served 107,000 of 110,000, against 105,000. |
| Three hatches for three lanes, or two for two, as threads apart | Tried once each, on six cores. They served 40,000 and 49,000 of 68,000, but the host took nearly half of the first run. |

## What each gains

A machine of 32 virtual EPYC cores that ran nothing else, 20,000 [played members with hot keys](a-busy-gateway-is-its-own-hub.md#played-members-that-show-it), 2 million keys, by Redis, without link-time optimization.
Each step counts 3 s after 2 of warming up. Variants ran in turn, by switches in one build, and every answer was right. **The host was busy:** the machine waited for it for up to a quarter of the time that it ran, and the runs differ by that.

| a gateway on six cores, three runs | thousands served of 68 | mean ms in the inbox | `ring`'s µs a request | thousands served of 125 |
| --- | --- | --- | --- | --- |
| As in 0.5.0 | 26, 63, 44 | 183, 205, 313 | 15.5, 7.8, 9.6 | |
| Its own hub | 65, 64, 55 | 213, 230, 234 | 9.2, 8.5, 9.6 | 62, 60, 69 |
| And 4,096 a round | | | | 63, 117, 93 |
| And packets side by side | 68, 68, 68 | 19, 26, 22 | 6.4, 6.7, 6.3 | 106, 101, 103 |

The inbox's figures have about 12 ms too many, as they then counted writes, which a port dates early. The first row came first in each run, and so was also the coldest.
So longer rounds remove the cliff, and the new way takes 30% off `ring`. In overload more gets of a key share a read, which flatters the last column.

| on eight cores, three runs each | cores' worth that lanes and hatches queued, at 68,000 | gets there, p50 / p99 | thousands served of 110 | µs a request there | MiB |
| --- | --- | --- | --- | --- | --- |
| Four lanes and eight hatches | 3.1, 3.1, 3.0 | 403 / 609; 250 / 435; 259 / 419 | 102, 106, 87 | 69, 68, 78 | 820 to 870 |
| Seven threads that do both | 0.8, 0.7, 0.9 | 517 / 838; 271 / 484; 740 / failed | 110, 106, 105 | 66, 66, 67 | 920 to 1,010 |

**The waits got no better there, and may be worse.** In the run of 740 the machine waited for its host four times as much as in any of the upper row's, and served 63,000. I chose the lower row for its queueing, which was the trouble among real members, where cores are idle.
It costs memory in overload, and a long shift now keeps its thread's socket unread. Over HTTP/2 it served 71,000 of 80,000, in one step.

### Tried later, on the same kind of machine

| option | result |
| --- | --- |
| Rests of 2 ms for the ports, at 30,000 a second | 129 / 192 and 132 / 204 in two calm steps, against 137 / 228 and 170 / 258, for 2 µs more. Half of all steps were disturbed, and at the full rate processors are what is short, so it was left. |
| Rests of 1 ms, rounds of 0.5 and a read every 1 | Medians of 160 to 163, and 15 µs more |
| A shift begins 128 or 512 requests, not 4,096 | No step of eight was under 670 ms at 68,000, where the four others took 190 to 1,039 |

### The transport's lock

Among 20,000 real members the lanes' threads never ran for over three cores' worth, with up to two idle. Counters on the lock showed why, with three such threads on a crowded machine.
It is held for 1.1 µs a datagram, and 0.12 ms a turn. A thread that found it taken spun for a few microseconds and then slept for 50, which took 500. So they waited for twice as long as it was held.

It now spins for up to 0.3 ms. That costs up to 15 µs a request where the lock is contended.

| gets' median, in pairs | sleeping | spinning |
| --- | --- | --- |
| 32,000 a second on four cores, played members | 435; 353; 386 | 201; 271; 386 |
| 68,000 among 20,000 real members, a fast machine | 641; 674 | 468; 641 |
| The same, a slow one | 2,069; 2,303 | 1,414; 772 |

Those builds had no link-time optimization or profile. Yielding in place of spinning looked worse, in one pair.

## What stands in the way

**The lock is next.** At 68,000 a second among real members there are 640,000 datagrams, so it is held for about 70% of the time (calculated). Sessions would have to be split among the hatches.

On that machine a request costs 100 µs at 68,000 a second, so seven of the eight cores are busy. It has seven datagrams, and sending and reading them is over half of that: about 8 µs each.
More than half of that is the kernel's, which on loopback also delivers each to the played members. Among real members, where an emulator takes datagrams in batches, the whole request costs 60 µs.

The rest is flat. In a profile among 3,000 real members, copying had 10%, hash tables' misses 6%, and no named function of ours over 1.2%. The state of 9,000 gets in flight is about 30 MB (calculated), so each reply finds its own cold.
HTTP/2's ports take 25 to 29 µs, against 12 to 16 by Redis, also in no one place. I cut none of this: each item that I found is under 1%, which these machines can't show.

**The hash that 0.5.0 added at the ports** is at most 0.4 µs a request, or 0.7% of that profile. That is all of the ports' SHA-256.

## Telling the causes apart

`/metrics` now has the waits in the inbox and in the line, the rounds that were full, the gets that went by a hub, and what held the line up. `bench/gateway.py` prints them. In the runs above it was mostly `sending`, and in overload also `processor`.

## Tests

`node/lanes/tests.rs` gives the same packets to the short ways and the usual ones, and compares what reaches the lane, what leaves, and what the budget has counted. It also counts that none enters the outbox.
The simulator takes both short ways whenever lanes are open, as they are in half of its seeds. Two stories now also run with lanes: a reverted member's gets, and a survivor's as a cut heals.
