# The figures of 0.5.0

This has every run behind [performance](../../docs/performance.md), and what stops each miss. Each of three sittings had a fresh virtual machine of 32 AMD EPYC cores.
Names are those of `bench/figures.py`. Waits are p50 / p99 in ms, rates are in thousands a second, and runs are in their order. No answer was wrong.

## The first sitting: too much side by side

`7c793066` in turn with 0.4.1. Two rings of 600 had 11 CPUs each, and `memory` and then `idle` had the rest. All shared one disk.

| run | gets | writes | failed or over 1 s, % | bytes a second: median, mean, most | µs a request | emulator late by, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `wan`, 0.5.0 | 131 / 248 | 154 / 322 | 0.001 | 9824, 11561, 60660 | 2948 | 9 |
| | 135 / 419 | 184 / 839 | 0.019 | 9905, 12729, 54096 | 2913 | 18 |
| | 131 / 296 | 153 / 322 | 0 | 9313, 11389, 59940 | 2712 | 3 |
| `aged`, beside it | 38 / 230 | 155 / 1274 | 0.415 | 7421, 8725, 38160 | 2330 | 70 |
| | 38 / 189 | 158 / 540 | 0 | 6961, 8078, 32919 | 2170 | 9 |
| | 38 / 200 | 156 / 322 | 0.004 | 6679, 7808, 28952 | 2147 | 63 |
| `wan`, 0.4.1 | 131 / 251 | 153 / 322 | 0 | 9205, 11050, 61600 | 2975 | 63 |
| | 135 / 296 | 160 / 423 | 0 | 9646, 11176, 65206 | 2811 | 40 |
| | 132 / 249 | 156 / 322 | 0 | 9062, 10846, 62364 | 2873 | 2 |
| `06b05c9`, beside it | 633 / failed | 695 / failed | 29.9 | 24013, 28055, 374109 | 4574 | 0 |
| | 612 / failed | 684 / failed | 27.9 | 24419, 29193, 293909 | 4331 | 0 |
| | 494 / 998 | 557 / 1099 | 1.11 | 22587, 25902, 256247 | 4391 | 0 |

The first version needs 9 of its 11 CPUs, and collapsed twice. Its one sound run agrees with [those of 0.4.0's sitting](figures-of-0.4.0.md#the-main-job), which the manual keeps.
I take the long tails of writes for stalls of the shared disk, but did not trace them, and 0.5.0's were the longer. `wan` was run again alone. `aged` was not, for want of time.

| | 0.5.0 | 0.4.1 |
| --- | --- | --- |
| `idle`: bytes a second; % of a core | 737, 719, 713; 0.227, 0.213, 0.233 | 723, 726, 720; 0.258, 0.261, 0.248 |
| `memory`: MiB; its peak | 80, 81, 80; 132, 132, 129 | 58, 55, 52; 107, 103, 117 |

Single runs of 0.5.0, two at a time, gave 65 for `r7`, 130 for `r3`, 73 for `http` and 40 for etcd.
A gateway with the machine to itself served 68 by Redis at 136 / 201 and 97 µs, 86 of 100, 92 of 150, and 47 of 68 over HTTP.

## The second: turning knobs

One run of each setting, of the same code with the constants made switches. The gateway and the small ring ran side by side.

| the gateway: round; gap between reads; hatches, lanes, ports | µs at 50 over HTTP | served of 68 over HTTP | of 100 by Redis |
| --- | --- | --- | --- |
| As it was: 0.75 ms; 1 ms; 8, 4, 4. Twice. | 149, 149 | 53, 51 | 85, 85 |
| Ports that never rest | 147 | 54 | 77 |
| 4 hatches | 141 | 48 | 71 |
| 1.5; 2; 6, 4, 4 | 139 | 40 | 77 |
| 1.5; 2; 6, 3, 6 | 140 | 48 | 86 |
| 1.5; 2; 5, 4, 3, with rests of 16 ms | 142 | 40 | 76 |
| 1.5; 3; 4, 3, 4 | 135 | 50 | 70 |
| 3; 4; 8, 4, 4 | 138 | 67 | 86 |
| 3; 4; 4, 2, 4 | 128 | 40 | 76 |

Fewer hatches lower the peak, and longer rounds save CPU. So a gateway's rounds are now a member's, 1.5 ms and up to 3 when it is crowded, and its reads are 2 ms apart. The two were not timed apart.
In the next sitting's calm run that took 140 µs, which is 6% less. Its peak did not rise, and may have fallen: 79 of 100.
So neither this nor the two changes before it, "Take the transport's lock less often" and a thread of the ports for each two cores, has shown a gain in rate. The first was never timed by itself. Three, four and six threads of the ports don't differ beyond the noise.

| the small ring: answered, and µs a request | R = 7, offered 140 | R = 3, 280 | HTTP, 90 |
| --- | --- | --- | --- |
| As it is, twice | 109, 47; 134, 45 | 241, 23; 226, 25 | 92, 68; 91, 68 |
| 0.4.1 | 139, 41 | 188, 30 | 15, 153 |
| A sync at most every third round | 115, 45 | 264, 22 | 91, 65 |
| Rounds of up to 4 ms | 121, 46 | 199, 26 | 15, 104 |
| Rests of up to 20 ms | 130, 43 | 242, 24 | 9, 118 |
| Some of all three | 139, 43 | 192, 28 | 22, 99 |
| A record cache of 128 MiB, not 16 | 107, 50 | 229, 25 | 66, 78 |
| Huge pages | 144, 43 | 242, 24 | 91, 63 |
| An allocator that gives nothing back | 110, 49 | 207, 27 | 91, 67 |

At R = 7 and 70,000 every one took 69 to 72 µs. None was kept. Spaced syncs and huge pages may gain a twentieth each, which one run can't show.

## The third: the published runs

`e0f0a5a0` in turn with 0.4.1. `wan` ran first and alone. Then the gateway had 20 CPUs with its rig, and the searches the other 12.

| | 0.4.1 | 0.5.0 | 0.4.1 | 0.5.0 | 0.4.1 | 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds that the CPUs waited for their host | 5 | **702** | **1,325** | **592** | **152** | 22 |
| `wan`: gets | 131 / 248 | 131 / 250 | 138 / 296 | 130 / 250 | 132 / 249 | 131 / 249 |
| Writes | 155 / 322 | 154 / 320 | 169 / 325 | 152 / 323 | 155 / 324 | 153 / 322 |
| µs a request | 3064 | 2935 | 3261 | 2950 | 3177 | 3018 |
| `r7`; `r3`; `http` | 85; 183; 67 | 85; 11; 9 | 65; 130; 37 | 60; 109; 10 | 78; 183; 37 | 65; 130; 67 |
| etcd | | 20 | | 28 | | 40 |
| Gateway, 30 by Redis: µs | 166 | 111 | 134 | 132 | 135 | 132 |
| Of 45 | 41 | | 45 | | 45 | |
| Of 68: served; µs | 45; 145 | 68; 94 | 45; 146 | 68; 101 | 42; 157 | 68; 98 |
| Its gets; writes | | 136 / 201; 152 / 370 | | 160 / 218; 169 / 370 | | 152 / 304; 169 / 386 |
| Of 80; 100; 135 | | 38; 40; 39 | | 68; 74; 76 | | 73; 79; 86 |
| HTTP/1.1, of 50; 68 | 28 | 30; 29 | 29 | 16; 16 | 28 | 50; 46 |
| HTTP/2, of 50 for 0.4.1 and 68 for 0.5.0 | 46 | 43 | 46 | 16 | 42 | 68 |
| With ages, 68 by Redis: gets | | 63 / 152 | | 52 / 129 | | 48 / 125 |
| 68 over HTTP/1.1: served; gets | | 49 | | 68; 18 / 80 | | 68; 18 / 80 |
| Of 150 by Redis | | 141 | | 81 | | 150 |

The host's other tenants spoiled much of this, and there was no time to repeat it. Nothing says in which minutes of a run they struck.
The waits at 30,000 and `wan`'s emulator were sound in 0.5.0's runs. 0.4.1's second `wan` was not: its emulator was late in 11 seconds.

**Wrong guess:** that HTTP's limit was the load's, whose connects search all ports once half are taken. The rig now has twice the ports, and the gateway still served 46 of 68.

## Interfaces

`bench/interfaces.py` did not run on the quiet machine, which lacked `redis-benchmark`. These are the nodes' µs of CPU for a key, of gets and of puts, from single seconds on a very crowded one, at `7c793066`.
They show only rough proportions. The rows of 50 keys had a shortened script, and TLS with long values did not end in the time that it was given.

| | Redis | HTTP/1.1 | HTTP/2 | batches of 16 |
| --- | --- | --- | --- | --- |
| 500 B | 31, 159 | 91, 254 | 52, 224 | 27, 162 |
| 64 KiB | 574, 2685 | 341, 3458 | 278, 7460 | 498, 3430 |
| 500 B, 50 keys | 56, 346 | 118, 390 | 54, 230 | 43, 226 |
| The same with TLS | 94, 405 | 159, 662 | 65, 265 | 79, 207 |

## What stops each miss

**Six cores.** Six times etcd at R = 7 is 25 µs a request, ten times at R = 3 is 15, and four times over HTTP is 37, against [floors](cost-of-a-request.md#the-rooflines) of 6 to 8 for a pipelined request at R = 3, and 35 over HTTP.
With batches as large as overload makes them, the three take 45, 24 and 68 µs. So no pacing can reach the targets: the work itself must halve. And a p99 of 100 ms is passed at about half of that ceiling.
This is where the nodes' time goes at R = 7, by `perf record -g` at 25,000 a second on the crowded machine. No function of ours had 2% of a like profile by itself.

| part | % |
| --- | --- |
| The ports, over a third of it in the kernel | 22 |
| Reading datagrams, of which decoding is 6.4 | 10 |
| Reading a row that is not cached, and checking its print | 9.5 |
| The `sync` thread: two syncs a batch | 9 |
| Encoding, sealing and sending | 9 |
| Storing accepts | 6 |
| The entry role | 6 |
| The orderer | 5 |

The redesign's savings seem to have gone on what 0.5.0 added for each row: its print, its sum and its past states. That is a guess. The loss against 0.4.1 was not bisected.

**A gateway.** 100,000 a second on eight cores allows about 70 µs, and 0.45 of 0.4.1's is 66. At 68,000 it takes 98: hatches 56, lanes 20, ports 13 and `ring` 8.
A request is 3.7 datagrams out and 4.5 in, for which the kernel and the cipher need 24 to 30 µs, all in the hatches. In their profile, sending, receiving and decoding lead, beside sleeps and the transport's lock.
The other 41 µs and the hatches' excess are [the cache misses of a request that lives 130 ms](../decisions/the-way-of-a-request.md). A prototype with one thread for all of a request's way, and no admission, deadlines or clock, took 50 in all. The design keeps one path instead.

**HTTP/1.1 through it.** The ports take 51 µs, against 13 by Redis and 23 by HTTP/2, and the kernel's floor is 20. That makes 140, so eight cores end at 57,000.
Once waits pass 240 ms, 68,000 a second need more than its 16,384 connections. It then closes each new one, the load opens another, and the rate falls.
In an overload on the crowded machine, the marks that date each connection's bytes were over two fifths of the ports' time. They are a system call or two for each connection, four times a second. One `poll` for all was not tried.

**Gets that allow an age.** The model's floor is 34 / 171 on `wan.json` and 42 / 223 between cities, and the simulator gives 185 and 247. So the targets leave no room for a real machine, whose best p99 was 189.
Through a gateway the floor is 0 / 49. At the full rate its ports rest for up to 8 ms, which a request meets twice, and that fits the median of 18. By Redis a cached answer also waits behind a far one.
The slowest gets and the *seat for remote readers* were [looked into later](../decisions/gets-that-allow-an-age.md#the-slowest-hundredth).

**A volunteer's CPU and disk** have [their own entry](../decisions/what-20000-processes-asked-for.md#processor-time): wake-ups with cold caches, and a floor of 2.0 GB a day. The disk was not measured again.
