# Figures from before 0.4.0

> Superseded by [The figures of 0.4.0](figures-of-0.4.0.md).

The manual gave these until [those of 0.4.0](figures-of-0.4.0.md) replaced them. They were measured at `a18be24` and earlier, before 0.3.0 was released, but for
imports, sets and counters, and the simulated deaths of owners, which are of early builds of 0.4.0. Targets are as they were then, and misses are in bold.
Of three runs, the median comes first and the range is in brackets. Waits with a slash are p50 / p99 in ms.

"0.2.0" is `e25bc9c`, "0.1.0" is `720acaf`, and "baseline" is `06b05c9`. Commands follow `ringkeep-load bench`, unless they name another program.
[Another entry](figures-under-pressure.md) names the commits of the large runs.

## Waits and cost on an emulated internet

`t1 --nodes 200 --seconds 60 --keys 10000`: real processes, `catalog` at 3.4 requests a second for each node, and `steady` churn. The three
programs ran in turn, three times, on a busy machine. One ping on that network is 134 ms at the median and 320 at p99.

| measure | target | 0.2.0 | 0.1.0 | baseline |
| --- | --- | --- | --- | --- |
| Gets, median | 140 ms | 132 (132 to **159**) | 138 (134 to 142) | 428 (426 to 434) |
| Gets, p99 | 290 ms | 248 (245 to **295**) | 299 (295 to 300) | 888 (878 to 903) |
| Writes, median | 190 ms | **194** (191 to 210) | 196 (191 to 206) | 493 (493 to 495) |
| Writes, p99 | 370 ms | 355 (355 to 359) | 383 (363 to 574) | 1,062 (1,021 to 1,173) |
| Failed or over 1 s | 0.002% | 0 (0 to **0.0024%**) | 0 (0 to 0.017%) | 0.67% (0.59 to 0.80%) |

The floors are 130 and 245 ms for gets, and 180 and 345 for writes.

`t15 --nodes 150 --seconds 40 --keys 3000` gives what that load costs. No request failed.

| measure | target | `3b4f4b3` | 0.2.0 |
| --- | --- | --- | --- |
| KB that the median node sends a second | 8 | **9.1** (9.0 to 9.5) | 10.6 (10.4 to 10.8) |
| The mean node | 10 | **10.4** (10.2 to 10.5) | 12.5 (12.5 to 12.8) |
| The busiest | 300, at 20,000 nodes | 25 (21 to 28) | 47 (47 to 53) |
| Gets, p99 | 265 ms | 247 (246 to **296**) | 286 (249 to 298) |
| Writes, p99 | 360 ms | 351 (323 to 352) | 341 (340 to 355) |
| CPU a request, over all nodes | half of 0.2.0's | **1.87 ms** (1.65 to 1.95) | 1.92 (1.88 to 2.48) |
| The same, with two rings of 100 side by side on the same CPUs | | **1.87 ms** (1.68 to 1.94) | 2.21 (2.13 to 2.24) |

The floor for the mean node is [9.2 KB](../decisions/whom-a-get-asks.md#the-roofline). At this rate the CPU goes on waking up with cold caches for each datagram, and a
request takes about 15, upkeep included. These are plain builds. A package, which is [profile-guided](../decisions/profile-guided-build.md), took **0.68** (0.64 to 0.72) of the CPU of a plain 0.2.0 beside it.

## Real links

`links --measure calm,long,handoff --seconds 45`: 16 nodes, each in its own network namespace, with the delays and loss of `wan.json` beneath the
kernel, CUBIC, and 10 Mbit/s up and 50 down. No request failed. 0.1.0's figures are from two earlier runs of the same benchmark.

| measure | target | 0.2.0 | 0.1.0 | floor |
| --- | --- | --- | --- | --- |
| Slowest of 15 puts of 64 KiB | 1.2 s | 0.64 (0.48 to 0.87) | 1.6 and 3.4 | 0.05 s on one uplink |
| Slowest of 15 puts of 1 MiB | 5 s | 2.1 (2.0 to 2.3) | 13 of 20 fail | 0.84 s on one uplink |
| Handoff of 100,000 keys under writes | 15 s | 11.9 and 12.9 (two runs) | 467 and 518 | 9 s |
| The longest wait on that range | 1 s | 0.48 and 0.53 | | |

A handoff takes **up to 16.4 s** when 70 to 100 MB of the leaver's other ranges compete with it, and 53 s with `--downlink 10` (target 60).

With `--measure crash --keys 1600000`, a dead node's 344 MB had all their copies after **54.8 s** against a target of 53, and 328 MB after 55.1 s against 59. The target is
10 s plus 1.5 times the lost bytes over the senders' caps. A replacement votes after 6.6 to 8.9 s. From those times, [an estimate](../decisions/copying.md#ranges-lost-in-a-year)
for 20,000 nodes is that 0.0024 ranges a year lose their quorum, against a target of 0.1.

With `--buffer-ms 2000`, a copy keeps a household's traffic waiting 66 to 86 ms at p99 on a 2 Mbit/s uplink, and **135 to 165 ms** on 1 Mbit/s. The target is 100.
On a 2 Mbit/s uplink one copy of a 1 MiB value takes half of the deadline, so such puts fail when they meet.

## Throughput

`t7 --seconds 3`: 88% gets and 12% updates at Zipf 0.99, over 100,000 keys of 500 bytes, on loopback. The servers share six CPUs. A rate passes if nothing fails
and p99 is under 100 ms. All ran in turn, three times. Rates are in thousands a second, found to within 10%.

| store | `3b4f4b3` | 0.2.0 | times etcd | target | CPU a request |
| --- | --- | --- | --- | --- | --- |
| R = 3, Redis protocol | 336 (259 to 336) | 259 (238 to 308) | **7.3** | 15 | 17 µs |
| Over HTTP | 100 (92 to 109) | 55 (50 to 77) | **2.2** | 4 | 58 µs |
| With ten times the keys | 247 (226 to 293) | 293 (247 to 293) | **5.4** | 11 | 21 µs |
| R = 7, on seven nodes | 156 (156 to 220) | 185 (156 to 202) | **3.4** | 9 | 34 µs |
| etcd 3.5.16, three members (`rivals --measure etcd`) | 46 (35 to 50) | | | | 123 µs |

Only HTTP differs from 0.2.0 by more than the runs do from each other. The [roofline](cost-of-a-request.md#the-rooflines) is 6 to 8 µs for a pipelined request, and about 35 over HTTP.
Offered 400,000 a second at R = 3, a ring answers 358,000 or more. An HTTP client that opens a connection for each request that waits gets much less past the limit: 38,000 to 70,000 of 141,000.

On another day, when etcd served 30,000, Valkey 9.1.0 served 370,000. It is in memory, and not linearizable.

## A quiet node

| the median node | target | `3b4f4b3` | 0.2.0 | command |
| --- | --- | --- | --- | --- |
| Bytes sent a second, idle | 700 | 521 (519 to 548) | 885 (878 to 886) | `t8 --nodes 100 --seconds 30` |
| CPU, idle | 0.1% of a core | **0.14%** (0.13 to 0.15) | 0.16% (0.16 to 0.18) | the same |
| Memory, idle | 24 MiB | 19.9 | 18.5 | the same |
| Memory with 700,000 records | | 33 (32 to 40) | 51 (34 to 53) | `t8-memory --seconds 20` |
| Its peak, while loading them | 64 MiB | 50 (48 to 53) | 71 (52 to 73) | the same |

Memory is the resident size, most of which is the program when a node is idle.

## Hardware and method

- **Machine.** A virtual machine with 32 AMD EPYC CPUs and one disk, which all nodes share. Plain release builds. The columns headed `3b4f4b3` are of `b9c30fb` for the two rings side by side, and of `8cd2d8d` for 700,000 records. Ringkeep's throughput,
  cost and idle runs went on at once, each on CPUs of its own, and etcd ran alone. The journal has [every run](cost-of-a-request.md#every-run-of-the-comparison), and names the commits of
  [the figures beside 0.1.0's](figures-of-the-second-release.md).

## Import and export

Importing a million records of 500 bytes into three nodes ran at 57,000 a second (55,000 to 60,000) with 0.2.0, against 47,000 (46,000 to 53,000) for 0.1.0.
Those runs and the table's were made before records had trails, and before `import` sent [idempotency keys](../decisions/idempotency-keys.md#cost).

The table gives records a second, from `bench/archivist.py --records N --value-bytes B`, which checks each step's count. One run each of a
static release build of `bb1dfa7`: three nodes on loopback with R = 3 and no upload cap, on a 32-core AMD EPYC virtual machine.
**Other work kept its load average between 68 and 110,** so these are floors.

| records | `import` | `export` | gzipped | `--keys-only` | Redis `SCAN` | `--since`, 1% changed | its share of a whole export's bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 million of 10 B | 25,000 | 541,000 | 593,000 | 677,000 | 836,000 | 568,000 | 7.1% |
| 1 million of 500 B | 24,600 | 242,000 | 156,000 | 580,000 | 419,000 | 305,000 | 2.0% |
| 1 million of 100 B | 29,200 | 426,000 | 348,000 | 760,000 | 745,000 | 563,000 | 3.7% |
| 10 million of 100 B | 29,500 | 391,000 | 798,000 | 1,220,000 | 556,000 | 528,000 | 4.0% |
| 8,000 of 64 KiB | 934 | 2,220 | 1,320 | 19,600 | 23,300 | 1,660 | 1.2% |
| 400 of 1 MB | 69 | 100 | 52 | 1,240 | 1,600 | 278 | 1.1% |

The command peaked at 148 MiB with short values and 279 MiB with long ones, and the largest node at 144 and 324. `check` compares digests
and reads no records, so its time follows the number of nodes.

## Sets and counters

`bench/editors.py`: 24 real nodes of 0.4.0 on `wan.json`, with uplinks of 10 Mbit/s. Each editor sends one edit at a time for 15 s, and every count is checked. The set starts with 3,000 members.

| edit | editors | target | edits a second | median wait, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Add to a set | 1 | 160 and 330 ms | 7 (5 to 8) | 148 (124 to 192) | 177 (134 to 243) |
| Add to a set | 48 | 50 a second | 179 (154 to 261) | 263 (166 to 305) | 394 (306 to 421) |
| Increment | 1 | 160 and 330 ms | 4 (4 to 5) | **236** (183 to 245) | 262 (211 to 278) |
| Increment | 48 | 200 a second | 302 (298 to 307) | 140 (139 to 145) | 287 (285 to 288) |

A lone editor uses one node and one key, so its waits are those of one path. The three runs had four CPUs of a busy machine.

## Real links on 48 machines

One node on each one-core machine, with 4.8 million keys and CUBIC, at `8a24d78`. The delays and loss of `wan.json` are applied outside the machines, with an MTU of 1,500 and **10 Mbit/s each way**
unless a row says otherwise, so a copy is bound by its receiver. Each figure is one run's, beside `catalog`. [The load tool](../../docs/internals/load-tool.md#real-links) has the procedure, and
[the journal](measuring-on-real-links.md#48-machines) says where the time goes.

| measure | target | measured |
| --- | --- | --- |
| Gets; writes, for 135 s with one node shut down | 140 / 265; 190 / 360 | **160 / 298; 216 / 390**. None failed or took over 1 s. |
| 70 puts of 64 KiB: median, slowest | 1.2 s | 0.57, **1.6 s** |
| 70 puts of 1 MiB: median; failed | 5 s; 0 | 2.8 s; **4, as unknown**. One node was still preloading through a full uplink. |
| p99 of other keys meanwhile: gets; writes | within 10% | **376; 609**, and 4 of 11,400 failed |
| Handoff of 102,000 keys; the longest wait there | 60 s; 1 s | 55 s; 0.87 s |
| At 50 Mbit/s: 116,000 keys, beside 200 MB of the leaver's other ranges | 12 s; 1 s | **35 s; 2.2 s** |
| From a crash until every range has all its copies: 330 MB | 10 s + 1.5 × 140 s, the busiest receiver's floor | 198 s |
| At 50 Mbit/s: 338 MB | 10 s + 1.5 × 28 s, the senders' floor | 50 s |
| Requests that failed through those leaves and crashes | 0 | 0 |
| A node with 409 MB is shut down for two minutes: what it fetches | 1% | 0.12%. It was in step after 4 s. **Another node pulled 2.9% meanwhile, and took no seat.** |

Of 126,907 keys, all but 43 were linearizable. Those 43 were got or deleted before the last preloads had ended, which the check takes to be over. Power was not cut in this run; it was [for 0.2.0](figures-of-the-second-release.md#real-links-on-48-machines).

## Simulated

[The simulator](../../docs/internals/simulator.md#large-rings) runs the real protocol with capped uplinks, and starts with positions learned. Work takes no time in it. These are single runs of
`ringkeep-sim scale`, at 20,000 nodes and the full rate under `steady` churn unless a row says otherwise. [A region's return](../../docs/internals/ring.md#a-regions-return) and [bad lines](../../docs/internals/bad-lines.md) have their own figures.

| measure | target | simulated | flags |
| --- | --- | --- | --- |
| Gets on `wan.json`, three seeds; cold keys alone | 140 / 265 | 137 / 260, **267 and 268**; p99 245 | `--nodes 20000 --keys 5000000 --records 200000 --ramp 5 --warm-up 10 --seconds 30`, seeds 101 to 103 |
| Writes | 190 / 360 | 185 / 346 to 348 | the same |
| Failed or over 1 s | 0.002% | 0.0003 to 0.0005% | the same |
| Bytes that a node sends a second, copying aside: median, mean, busiest | 8,000, 10,000, 300,000 | **8,700, 11,100, 343,000 to 422,000** | the same |
| Addresses that a node meets in 30 s: median, worst | 1,000, 3,000 | 870, **3,786 to 4,184**. [Those buy the p99 of gets.](../decisions/hot-keys.md#the-tail-traced) | the same |
| Gets on `homes.json`; writes | within 10% of those targets | 138 / 286; 187 / 349 | the same, with `--seed 101 --network FILE` |
| Gets on measured round trips between 208 cities; cold keys alone | p99 within 15 | 155 / 325; 139 / 313 | the same |
| p99 of gets under `flash`; `contended`. Of their writes | 300; 360 | 300; 299. 349 | the same on `wan.json`, with `--workload W` |
| The worst node under `contended`: addresses; bytes a second | | 8,610; 1,076,000 | the same |
| Failed or over 1 s under `rough` churn | 0.03% | 0.020%. The p99 of gets is 601, as 1% of them enter by a node that is slow by 500 ms. | `--nodes 5000 --records 50000 --rate 3000 --seconds 120 --warm-up 5 --churn rough` |
| 20 owners die, three seeds: the longest get | 450 ms | 328, 425 and **508**, [measured for 0.4.0](../decisions/gets-while-a-range-mends.md#figures) | `--nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none` |
| Their writes resume: median; worst | 0.9 s; 1.2 s | 0.90 to **0.94**; 1.18 to **1.40** | the same |
| Writes that end unknown when a key's owner dies, restarts or leaves: at 200 a second; at 470 | 0; under 10 | 0; 0 to 7. At 470 the backlog can take over 5 s to clear. | `--nodes 1000 --records 10000 --rate 500 --warm-up 5 --seconds 6 --churn none --hottest die --hottest-puts 470`, and `restart` or `leave` |
| Flat 80 ms round trips, after 5% die: p99 of gets; of writes | 85; 131 | 85; 131 to **132** over four seeds, where 0.2.0 has 132 to 152 | `--nodes 1000 --flat 80000 --seconds 12 --warm-up 6 --churn none --kill 50` |
| 2,000 joins in a minute: failed; p99 of gets | 0; 330 | 0; 298 | `--nodes 18000 --storm 2000 --records 100000 --warm-up 3 --seconds 60 --rate 17000 --churn none` |
| Served from the rest while eu-west is cut off, seeds 0 to 3; p99 of gets then | 99.9%; 400 | 100, 99.997, **99.79** and 100%; 311 to 324. Without churn, seed 2 serves 100%. | `--nodes 4500 --workload flash --rate 20000 --ramp 5 --warm-up 5 --records 100000 --seconds 50 --cut-region eu-west --cut-for 30` |
| Bytes that an idle node sends a second: median, mean | 700 | 687, **718** | `--nodes 20000 --records 20000 --warm-up 5 --workload idle` |

By calculation for 0.2.0, the worst cluster of cities holds the quorums of **0.7%** of ranges. Under `steady` churn with full ranges a node would copy 14 to 15 KB/s, against a target of 15. That is
worked out from the copies that simulated deaths and joins cause.

## The matrix

[The matrix](../../docs/internals/simulator.md#ordeals-and-the-matrix) is simulated at 10,000 nodes and the full rate. **It does not pass.** Of its 60 runs, 40 have been made, with seeds 0 to 7. All were linearizable, and ended with the ring right.
Their stages, but for the cut, lasted 18 s in place of 20, and the worst miss has been [partly mended](the-matrix.md#a-swamped-successor) since.
The last two columns are from 10 s into the cut, against limits of 99.9% and 400 ms.

| network | workload | passed | served | p99 of gets |
| --- | --- | --- | --- | --- |
| `wan.json` | `catalog` | 5 of 5 | 99.95 to 100% | 294 to 315 |
| | `flash` | 6 of 6 | 99.95 to 100% | 320 to 354 |
| | `contended` | **6 of 7** | 99.95 to 100% | 356 to **401** |
| `homes.json` | `catalog` | **5 of 7** | **99.86** to 100% | 318 to **422** |
| | `flash` | **6 of 7** | **99.16%** in one, and 100% | 315 to 389, and **4,153** |
| | `contended` | **1 of 8** | **94.6%** in two, and **99.84** to 100% | 398 to **490**, and **9,500** in those two |

Every run got over the death, leave and displacement of the hottest key's members within 15 s, but for two of `contended` on `homes.json`.

Two runs of that last row were made at `53263346`. Seed 9 passed, with 99.99% and 388 ms. Seed 4, one of the two worst, had 99.91% and **556**.
