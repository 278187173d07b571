# The figures of release 0.1.0

> Superseded by [The figures of 0.4.0](figures-of-0.4.0.md).

These two pages were docs/performance.md and docs/scale.md at `720acaf`. They are kept for their earlier and worse runs. "Baseline" is `06b05c9`.
Their times for copies are emulated, and [real links showed them to be wrong](../decisions/bulk-transport.md).

## Performance

These figures come from real processes on one machine. "Internet" means an **emulated** network. [Scale](#scale) covers
rings of 20,000 nodes.

Three targets are missed here, and [more at scale](#scale):

- **Throughput (T7)** is 3.1 times etcd's. The target is 5 times.
- **Gets wait longer when their key's owner dies (T4)** on the internet. The longest takes about 0.4 s, and at worst 0.5, against 0.3 s before the death.
- **The p50 of gets (T1)** was 154 ms in [the latest comparison](#the-latest-code-against-the-baseline), at 200 nodes, with runs of 132 to 165. The target is 145.
  An earlier commit met it at 500 nodes, with 133.

[2,000 processes on 12 CPUs](#2000-processes-under-churn) miss T1 to T3 under churn. One run of three missed T2's p50 by 2 ms, at both 200 and 500 nodes,
and one at 200 missed T3. On loopback 3 of 20 kills missed T4, and earlier runs missed T5 and T11; see [Worse runs](#worse-runs).

### Targets and results

Each figure is the median, with the worst run in brackets. For T4 they are over all kills. A figure with no brackets is a single run.
Misses are in bold. "Baseline" is the git tag `baseline`, which routes by fingers alone. Commands follow `ringkeep-load bench`.

| # | measure | target | measured | baseline | rival | commit | command |
| --- | --- | --- | --- | --- | --- | --- | --- |
| T1 | Gets, internet, 500 nodes: p50; p99 | 145; 350 ms | 133 (138); 300 (300) | 509; 1,012 | | `957d6dd` | `t1 --seconds 40 --keys 20000` |
| T2 | Writes, the same | 205; 450 ms | 190 (**207**); 383 (384) | 575; 1,116 | | `957d6dd` | the same |
| T3 | Failed or over 1 s, `steady` churn | 0.01% | 0.001% (0.003%) | 1.2% | | `957d6dd` | the same |
| T3 | The same, `rough` churn † | 0.1% | 0.041% | | | `e119a52` | `t3 --churn rough --keys 20000` |
| T4 | An owner dies, loopback: writes resume; longest get | 500 ms; no stall | 314 (**2,365**); 45 (**2,036**) | 326 (349); 1,166 (1,321) | | `957d6dd` | `t4 --seconds 5` |
| T4 | The same, with the machine to itself | | 266 (300); 33 (49) | | etcd: 1,219 (1,284); 1,261 (1,283) | `2bef31e` | `t4 --seconds 4` |
| T4 | The same, on a shared machine † | | 309 (354); 50 (52) | | | `5c60869` | `t4 --seconds 5` |
| T4 | The same, internet, 150 nodes † | 2,500 ms; no stall | 2,024 (2,098); **379 (515)** | 1,631 (2,165); 2,356 (3,044), with 250 nodes ‡ | | `18d9c8e` | `t4 --wan --nodes 150 --keys 10000 --kills 8 --seconds 8` |
| T5 | Emulated 80 ms round trips, 1,000 nodes: p99 of gets; of writes | 100; 200 ms | 86; 129 | | OpenDHT: 320; 560 ‡ | `2bef31e` | `t5 --seconds 15 --keys 20000` |
| T5 | The same, after 5% die (writes from 3 s on) | 100; 200 ms | 86; 130 | | | `2bef31e` | the same |
| T6 | `contended`, internet: p99 of hot gets; cold gets; writes | 700; 350; 900 ms | 617; 300; 380 | | | `957d6dd` | `t6 --keys 20000` |
| T6 | `flash`, the same | 700; 350; 900 ms | 482; 298; 387 | | | `957d6dd` | `t6 --workload flash --keys 20000 --seconds 20` |
| T7 | Requests a second with p99 under 100 ms: 6 CPUs, R = 3 | 5 times etcd | **168,000 (141,000)** | 73,000 (67,000) ‡ | etcd: 53,400 (53,400). Valkey: 714,000 (714,000) ‡ | `bfbca53` | `t7 --rate 100000` |
| T8 | The median idle node of 500: bytes sent a second; CPU; memory | 1,000; 0.2%; 20 MiB | 816 (833); 0.12% (0.12%); 14.3 (14.3) | 720; 0.12%; 14.0 | libp2p: 3,500 bytes ‡. etcd: 2%; 38 MiB ‡ | `957d6dd` | `t8` |
| T8 | The same, with today's allocator † | | 957; 0.13%; 15.2 | | | `8da7597` | `t8` |
| T8 | Memory, holding 700,000 records | 64 MiB | 46 | 41 ‡ | | `2bef31e` | `memory` |
| T9 | Addresses met in 30 s: the median node; the worst | 2,000; 4,000 | Not testable at 500 nodes: 449 (452); 500 (500) | 453; 501 | | `957d6dd` | as T1 |
| T10 | 500 joins in a minute into 500 nodes, internet: failed; p99 of gets; routes right | 0; 700 ms; 30 s | 0; 322 ms; 7.6 s | | | `957d6dd` | `t10 --keys 20000` |
| T11 | Handoff of 100,000 keys at 8 Mbit/s, loopback: time; failed; longest wait † | 65 s; 0; 1,500 ms | 56.4 (56.5); 0 (0); 73 (549) | | | `957d6dd` | `t11` |
| T11 | The same, internet, four runs † | | 62.1 (63.3); 0 (0); 927 (1,192) | | | `c35ec0c` | `t11 --wan` |
| T12 | Ranges a year that lose their quorum, [estimated from repair times](#repair-after-a-crash) | 0.1 | 0.002 | | | `110071a` | `repair --wan --nodes 64 --keys 6400000 --kills 2` |

† On a machine that other work kept fully busy. ‡ Not from the same sitting, so no ratio follows from it. OpenDHT 2.4.12 and rust-libp2p 0.57.1
ran in one process each, over simulated links, and neither is durable or consistent.

Every run that finished had a linearizable history. The targets for T8 and T9 are set for 20,000 nodes, so 500 nodes don't settle them.

#### The latest code against the baseline

The table's commits are not the latest. T1 and T2 were timed again at `066b3ee`, alternately with the baseline, with
`t1 --nodes 200 --seconds 20 --keys 10000`. Each side ran under its own load tool, and the machine was at most 10% busy. Both were built with
`CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, where today's release profile has fat LTO and one unit.
Waits are p50 / p99 in ms, over about 13,700 requests a run. The latest code's misses of T1 to T3 are in bold.

| run | commit | gets | writes | over 1 s | lost with the killed entry node |
| --- | --- | --- | --- | --- | --- |
| 1 | `baseline` | 463 / 906 | 519 / 993 | 0.61% | 4 |
| 2 | `066b3ee` | **154** / 299 | 203 / 384 | **0.015%** | 0 |
| 3 | `baseline` | 470 / 933 | 536 / 1,045 | 0.79% | 2 |
| 4 | `066b3ee` | 132 / 295 | 185 / 354 | 0.007% | 0 |
| 5 | `baseline` | 424 / 845 | 486 / 964 | 0.58% | 0 |
| 6 | `066b3ee` | **165** / 298 | **207** / 383 | 0 | 1 |
| median | `baseline` | 463 / 906 | 519 / 993 | 0.61% | |
| median | `066b3ee` | **154** / 298 | 203 / 383 | 0.007% | |

At p50, gets are 3.0 times as fast as the baseline's, and writes 2.6 times. No other request failed, and all six histories were linearizable.

- **The p50 of gets missed T1's 145 ms in two runs of three.** The same command gave 134 to 138 ms at `8dafa42`, in another sitting. Each run draws its nodes'
  regions and its keys afresh, which may explain the spread. That was not tested, so a slowdown since `8dafa42` is not ruled out.
- **Run 2's miss of T3** is two writes. Each run kills one node in its 20 s, which is far more often than `steady` churn would in a ring of 200.
- **In run 5** the virtual CPUs waited 44 s in all for their host, against 5 s or less in the others. It was still the baseline's fastest run.

### Worse runs

- **T4 on loopback.** Writes resumed within 350 ms in 17 of 20 kills. The others took 617, 1,717 and 2,365 ms, while three other benchmarks
  shared the disk. That is the likely cause, but it is not proven: the baseline had the same neighbours and no slow kill.
- **T4's failed writes.** When an owner dies, 0 to 2 writes end as unknown, at 200 a second on that range on loopback and 25 on the internet. The others wait
  for the takeover, up to 3.0 s on the internet. One kill of five there at `5c60869` left **35** unknown. The baseline failed 1 to 7.
- **T5.** An earlier run, at `957d6dd` on 20 CPUs beside another benchmark, had a p99 of **731 ms** for gets and **967 ms** for writes after the deaths. None failed.
- **T8.** The busiest idle node sent up to 1,267 bytes a second. Loading 700,000 records took a node's memory to a peak of 112 MiB.
- **T11 on the internet** has little to spare, since the copy and the range's writes fill the owner's uplink. At `110071a`, three of five runs missed,
  at up to **67.3 s**, and an earlier one took **70 s**. The runs at `c35ec0c` were built without link-time optimization.
- **Runs with no figure.** One T1 run of the baseline, one at `14071b4` and one `rough` T3 run reached a time limit, of 120 to 190 s. Forming
  a ring of 500 on the internet can take over 100 s. The baseline's T1, T2, T3 and T9 are therefore means of two runs.

### Throughput

The load is 88% gets and 12% updates at Zipf 0.99, over 100,000 keys of 500 bytes, on loopback. Servers get six CPUs and the generator six others.
A rate passes if nothing fails in 5 s and p99 is under 100 ms.

| store | requests a second, each run | server CPU a request | guarantee |
| --- | --- | --- | --- |
| Ringkeep `bfbca53`, 6 nodes, R = 3, Redis protocol | 141,000; 168,000; 183,000 | 29 to 37 µs | Linearizable, synced on a majority |
| The same on 4 nodes (`--nodes 4`) | 154,000; 183,000; 218,000 | 24 to 31 µs | The same |
| Ringkeep `baseline`, 6 nodes ‡ | 67,000; 73,000; 95,000 | 55 to 76 µs | The same |
| etcd 3.5.16, 3 members, gRPC | 53,400; 53,400; 53,400 | 87 to 90 µs | The same |
| Valkey 9.1.0 Cluster, 3 shards of 3, `appendfsync always` ‡ | 714,000; 714,000; 925,000 | 4 to 5 µs | In memory; not linearizable |

etcd ran in turn with Ringkeep, and rows marked ‡ in an earlier sitting. The rivals were driven by a separate open-loop generator, which is
not in this repository, with the same load, CPUs and rule. Rates are found to within 10%. In a slower sitting etcd's median was 44,000, and that of a
build shortly before `bfbca53` was 123,000.

Past its limit a ring first gets slower, and then refuses what it cannot finish:

| offered a second | nodes | answered a second, each run | p99 |
| --- | --- | --- | --- |
| 200,000 | 6 | all | 136; 106; 122 ms |
| 250,000 | 6 | all; 247,000; all | 619 ms; 3% failed; 227 ms |
| 400,000 | 4 | 217,000 | 41% failed |

Other shapes, one run each at `2bef31e`. Most ran beside another benchmark, on separate CPUs.

| shape | added to `t7` | requests a second | p50; p99 |
| --- | --- | --- | --- |
| R = 7 | `--replicas 7 --nodes 7` | 39,000 | 8; 52 ms |
| HTTP | `--protocol http` | 57,000 | 9; 80 ms |
| Values of 10 bytes | `--value-len 10` | 130,000 | 9; 44 ms |
| Values of 1 MiB, 48 keys | `--value-len 1048576` | 950 | 9; 88 ms |
| 1 million keys | `--keys 1000000` | 73,000 | 4; 37 ms |
| 3 nodes | `--nodes 3` | 80,000 | 3; 36 ms |

The 1 MiB run reached a time limit before its history was checked. [Another entry](figures-before-0.4.0.md#import-and-export) times import, export and scans.

### Many nodes on one machine

With `ringkeep-load host --nodes 120 --wan` and `run --workload catalog --rate 408`, a request costs 2.4 to 2.5 ms of CPU over all nodes, the
emulation included (`1980d61`, three runs †). That is under 1% of a core for each node. A first contact between two nodes adds about 0.15 ms, which
counts in a ring of thousands. Each node has about 3.5 MiB of its own; the rest of its resident memory is the program, which all share.

#### An idle node, by ring size

Each ring ran once, at `110071a` †, from `ringkeep-load host --wan`, with no records and no churn. It rested for 30 s and was measured for 30 s. Memory is from
`/proc/PID/smaps_rollup`, and bytes include IP and UDP headers. Each cell is the median node, with the worst in brackets.

| nodes | Rss, MiB | Pss | Anonymous | bytes sent a second | CPU |
| --- | --- | --- | --- | --- | --- |
| 100 | 15.8 (16.9) | 2.9 (3.9) | 2.9 (3.9) | 977 (1,301) | 0.13% (0.15%) |
| 500 | 15.6 (20.4) | 2.8 (7.3) | 2.8 (7.3) | 934 (1,279) | 0.13% (0.16%) |
| 2,000 | 16.0 (20.6) | 3.2 (7.8) | 3.2 (7.8) | 936 (1,301) | 0.13% (0.15%) |

Up to 2,500 processes shared the program's pages, so Pss leaves almost all of those out. A node alone on its machine costs its Rss.
`bench/plot_scale.py --memory bench/idle-memory.json` plots these.

#### 2,000 processes under churn

**On 12 CPUs, 2,000 nodes answer rightly but miss T1 to T3**, at a quarter of the full rate. Each run, at `110071a` †, was `host --nodes 2000 --wan`, then 150 s of
`steady` churn under `run --workload catalog --rate 1700`, by [the load tool's procedure](../../docs/internals/load-tool.md#load-against-any-ring). The generator and the emulation
shared those CPUs, which were 65 to 78% busy. Waits are p50 / p99 in ms, over 255,000 requests.

| run | records | started over; all ready at | kills | gets | writes | failed | failed or over 1 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, beside two other benchmarks | 100,000 | 100; 108 s | 6 | **171 / 1,692** | **224 / 1,840** | 0 | **6.3%** |
| 2 | 100,000 | 60; 67 s | 3 | 144 / **1,233** | **208 / 1,405** | 0 | **1.6%** |
| 3, with the generator at a higher priority | 20,000 | 60 s; **never** | 3 | **175 / 3,499** | **257 / 4,737** | 58 | **12.3%** |
| 20 s with no churn, on the first ring | keys not preloaded | | 0 | 140 / 304 | 201 / 366 | 0 | 0 |

In all three runs the history was linearizable, every written key read back, and `ringkeep check` passed, in 1.8 s where it was timed.

- **The tails come from stalls.** Run 2 had two, of 4 s each; in its other seconds the p99 of gets was under 360 ms. Run 3 was slow for 40 s, and its p99 never
  quite recovered. Stalls began within about 5 s of a kill or a join, but not of every one. Their cause was not found.
- **Twelve nodes of run 3 never joined.** Their first starts were held up for about 7 s, and creating the store failed. Eight others recovered from that.
  The likely cause was a race: when choosing an ID gave up, its opening of the store went on beside the next one. A unit test reproduces that race,
  and it is fixed in `066b3ee` ("Never make one store in two threads at once"). The ring of 2,000 has not been run again since.
- **Higher rates,** for about 20 s with no churn: 2,000 a second gave 145 / 310 ms for gets and 212 / 394 for writes. At 2,500, 12% took over 1 s.

### Repair after a crash

`repair --wan --nodes 64 --keys 6400000 --kills 2` ran once, at `110071a` †, on the internet with 10 Mbit/s uplinks and `--max-upload 8`. The mean range held
100,000 keys, and the ring 29 GB. The emulation was lifted for the preload only. The owner of the longest range was killed, and later a random node,
under 218 `catalog` requests a second. Times run from the kill, over the 14 ranges that the two held.

| | to a new roster | until the replacement votes | to a full copy |
| --- | --- | --- | --- |
| A typical range (112,684 keys) | 7.7 s | 7.9 s | 70 s |
| The longest range (385,075 keys) | 8.2 s | 8.2 s | 220 s |
| All 14: least to most | 6.4 to 8.2 s | 6.4 to 8.4 s | 11 to 220 s |

A full copy takes about 8 s, plus 1.07 s for each megabyte in the range. Of 86,773 requests, one write ended as unknown, and p99 was 296 ms for gets
and 401 for writes. Every key written under the load read back, and `ringkeep check` passed.

With the slowest time to a vote, 8.4 s, [the formula for independent crashes](../decisions/replica-count.md) estimates that **0.002 ranges a year** lose their
quorum among 20,000 nodes under `steady` churn. The target of 0.1 holds up to 30 s. It is met only because a replacement votes before it has
the records: the median copy, 80 s, would give 1.7.

### Hardware and method

- **Machine.** A virtual machine with 32 AMD EPYC CPUs and one disk, which all nodes share. Release builds. Except where marked, it ran nothing but benchmarks.
- **Network.** The nodes emulate the round trips, jitter, loss and 10 Mbit/s uplinks of `crates/load/data/wan.json`. That is an assumed internet, not a measured one.
- **Load.** Open-loop, at R = 7 unless a row says otherwise, with every answer checked. A wait runs from when the request was due, and a failed request
  is infinitely slow. [The load tool](../../docs/internals/load-tool.md) defines the workloads and the churn. T6 runs only the three hottest keys at their full rates:
  4,756 requests a second for `contended`, and 18,131 for `flash`.
- **Comparison.** The baseline and the measured commit ran alternately, three times each, under the same load tool unless stated. The T1, T4 and T8 runs at `957d6dd`
  ran side by side, on 14, 7 or 8, and 3 CPUs. T10 and `contended` had 16 CPUs each.

To repeat a comparison:

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release -p ringkeep)
cargo build --release -p ringkeep -p ringkeep-load
for run in 1 2 3; do for tree in ../baseline .; do
  target/release/ringkeep-load bench t1 --seconds 40 --keys 20000 --binary $tree/target/release/ringkeep
done; done
```
## Scale

A ring of **over 20,000 real processes on 200 machines** has served Tidewell's full 68,000 requests a second through churn, the loss of
four machines and a two-minute cut. Every answer was right, and every written key read back. Gets miss their target, because
hot keys take a detour.

| # | measure | target | real | simulated |
| --- | --- | --- | --- | --- |
| T1 | Gets: p50, p99 | 145, 350 ms | **160, 403**; cold keys 136, 304 | 140, 332 |
| T2 | Writes: p50, p99 | 205, 450 ms | 201, 386 | 189, 378 |
| T3 | Failed or over 1 s: `steady`, `rough` | 0.01%, 0.1% | 0.003%, 0.087% | 0.001%, 0.079% |
| T8 | Idle: bytes a second; memory | 1,000; 20 MiB | 19 MiB when new; **35 MiB** after the run | **1,109** bytes |
| T9 | Addresses met in 30 s: median, worst | 2,000, 4,000 | | 1,161, 3,075 |
| T10 | 500 joins in a minute: failed; get p99; routes right | 0; 700 ms; 30 s | 0; 419 ms; not timed | 0; 296 ms; 2 s |
| T13 | Real processes at the full rate under churn | 20,000 | 20,500 | |

Misses are in bold. Memory is the resident size of a few sampled nodes, and includes 12 MiB of shared program.
T11 and T12 need full ranges, and are [measured on 64 nodes](#repair-after-a-crash).

### Real processes on 200 machines

One run, at `70e3b8a`, by [the load tool's procedure](../../docs/internals/load-tool.md#on-many-machines), with `--wan --bundle-port`.

- **Real:** 200 virtual machines of 4 cores and 16 GiB, each one host with about 100 processes, their own disks, and encrypted traffic.
  Traffic between machines went through tunnels that used the same cores. Processors differ by up to a factor of two.
- **Emulated:** the delays, loss and uplinks of `wan.json`, with a region for each node. Datagrams between two machines shared packets.
- **Scaled down:** 20 million records, so a range held 1,000 keys and copies were quick. With so few keys, 40% of gets are of the hottest
  thousand, which is more than in the simulator's runs.
- **The machines' limit:** the load kept them 40 to 78% busy, and 55% at the median. One that was watched reached 99% as the cut began, and 96% as it ended.

The first 20,000 nodes were started over 150 s, and all were ready 162 s after the first. The records took 162 s to load. Another 500 nodes
joined as the load began.

![Waits and errors over the run](scale-real.png)

| while | gets: p50, p99 | writes: p50, p99 | failed |
| --- | --- | --- | --- |
| `steady` churn, 5 minutes | 160, 403 ms | 201, 386 ms | 0 of 19,991,948 |
| `rough` churn, 5 minutes | 169, 609 | 209, 805 | 2 writes, of 19,991,407 |
| 500 nodes joined through one seed in a minute | 169, 419 | 201, 386 | 0 of 3,998,400 |
| One machine was destroyed, then three | 169, 403 | 201, 386 | 5 writes, of 3,665,200 |
| 20 of 196 machines were cut off: 10 to 30 s in, on the larger side | 193, 1,348 | 242, 1,034 | 0.17% |
| The same, 30 to 120 s in | 169, 435 | 201, 386 | 0.17% (target 0.5%) |
| The first 30 s after healing, on the larger side | 185, 1,676 | 242, 1,283 | 0.01% |
| The next 30 s, on both sides | 169, 484 | 209, 517 | 0 of 1,999,200 |

A cut takes about 6 s to reach every machine, and times count from its order. The figures leave out the four destroyed machines' own
requests, and 645 whose entry node was killed. Histograms have steps of 3 to 6%. By calculation, about 0.2% of ranges have most
of their replicas on the small side. The p99 of gets was still 484 ms when the load ended, 90 s after the healing.

The record of 72 million operations is linearizable, allowing 150 ms between clocks. It includes a read-back of all 6.66 million
keys written under load. `ringkeep check` then walked 20,576 nodes in 13 s, and found every range in step.

Earlier builds did worse: [the whole ring collapsed](../bugs/collapse-at-scale.md) after such a cut, and later
[only its hottest keys](../decisions/hot-keys.md#a-crowd-that-never-left).

### Power cuts on separate machines

At `066b3ee`, 28 nodes on 7 machines at R = 5 took 1,500 `conditional` arrivals a second for 105 s. Power was cut, dropping
unsynced writes, to all machines three times and to single ones twice. The network was split once both ways and once one way.
The 201,836 operations were linearizable, every key read back, and `ringkeep check` passed. 9% of requests failed, three quarters of
them with no answer at all, as from a machine that is down.

### Simulated

[The simulator](../../docs/internals/simulator.md#large-rings) runs the real protocol on `wan.json` with capped uplinks. In these runs work takes no time.

![Waits, hops, upkeep and memory by ring size](scale-simulated.png)

`bench/plot_scale.py` draws that from `catalog` and `idle` runs at `70e3b8a`. Its memory panel is of real processes, from
`bench/idle-memory.json`. Only the idle runs of 3,000 and 20,000 nodes had any churn, which is when their busiest node's upkeep rises.
Waits below are p50 / p99 in ms, and every history was linearizable.

| `ringkeep-sim scale --nodes 20000 --records 200000` | gets | writes | failed or over 1 s | commit |
| --- | --- | --- | --- | --- |
| `--ramp 10 --warm-up 5` (30 s at the full rate; gives T1, T2 and T9 above) | 140 / 332 | 189 / 378 | 0.001% | `70e3b8a` |
| `--workload contended --ramp 5 --warm-up 5 --seconds 8` | 154 / 435 | 189 / 381 | 0.003% | `70e3b8a` |
| `--workload flash --ramp 10 --warm-up 5 --seconds 15` | 168 / 411 | 189 / 379 | 0.006% | `70e3b8a` |
| `--rate 500 --seconds 3600`: 1,009 nodes lost | 132 / 296 | 189 / 378 | 0.0005% | `21630c1` |
| `--rate 500 --seconds 3600 --churn rough`: 10,122 lost | 133 / 466 | 200 / 820 | 0.079% | `21630c1` |
| `--storm 500 --churn none --rate 3000 --warm-up 3 --seconds 60` | 132 / 296 | 189 / 380 | 0.001% | `e889ee4` |
| With `--nodes 100000 --table 4096 --records 100000 --rate 5000 --warm-up 2 --seconds 6 --churn none` | 487 / 1,029 | 550 / 1,151 | 1.25% | before `148edd8` |

The two hours ran at under 1% of the full rate, and no request in them failed. With a table capped at 4,096 of 100,000 peers,
nearly every request needs a lookup first.
