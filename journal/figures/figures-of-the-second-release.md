# Where the figures of 0.2.0 come from

> Superseded by [The figures of 0.4.0](figures-of-0.4.0.md).

The last change to the product is `f28846f`. Measuring and mending went on side by side, so most figures are from a little earlier.

| figures | commit | changed in the product since |
| --- | --- | --- |
| Waits and cost at 200 nodes; simulated waits on `wan.json`, `rough` churn and owners' deaths | `07d3a8e` | The limit on long messages' senders; fixes from the first campaign; resends on one network |
| Real links on one machine, and a quiet node | `c0c63de` | Resends on one network |
| Throughput and import | `4f76dea` | All of those, and timeouts after a cut |
| 48 machines | `07d3a8e` | As the first row |
| 20,000 processes on 800 cores | `f28846f` | Nothing |
| 20,000 processes on 400 cores | `4722845` | As the third row |
| Repair after a crash, and handoffs that compete | `22a9a9b` to `9f4fe37` | Pacing, and the fixes above |
| The other simulated rows | `96f4c79` to `a9f4423` | Positions' pace, and the fixes above |

One of the three handoffs at `c0c63de` is left out: its ring was not at rest, and the range that it timed had 10,161 keys (10.8 s, with a longest wait of 0.6 s).
The machine was 90 to 100% busy with other work during the runs at 200 nodes.

## Earlier runs on separate machines

**48 machines at `9bdedce`.** 64 KiB puts took 1.14 s at the median, and 4 of 39 puts of 1 MiB failed. A rate that had once yielded stayed at its floor of 64 KB/s, and the
tunnels' stalls were taken for loss. A handoff took 92 s, 25 of them because a catch-up's window had shrunk to nothing. A 55 s cut copied 685 MB, as the returning nodes fetched
everything again. One machine had shown none of this.

**20,000 processes on 400 cores at `21f6e38`.** Gets took 164 / 409 ms, the median node sent 18.8 KB/s, and 93.7% were served in the cut. No node had a position: first positions
were paced at 20 a second and waited for calm, and the simulator starts with them learned, so it could not show that. Overload also caused 1,219 false restarts for lost time, and
1,808 false reports of narrow paths. The next run had 332 and 228.

With positions, the waits at 400 cores got *worse* (174 / 604). Placement gives central nodes more ranges, and each machine was one region, so the central regions' machines were at
86 to 88% while Oceania's were at 54%. In the cut, cold keys failed 0.4% of the time and nearly all the rest was hot keys refused. After the healing, tables first shrank to half
and took 150 s to be whole. That is not mended.

800 cores did not cure the hot keys: their p99 stayed 130 ms above the cold keys', against 43 in the simulator, and they were most of the 3.5% that failed in the cut. So it is
not only a want of processors. That run also had 115 false restarts and 1,671 false reports of narrow paths.

In both runs on 400 cores `check` took live nodes for dead. A status is now a long message, and the receiver kept 1,024 senders' flows for 30 s each. `f80ce74` mends that.

## What did not move

The CPU of a request at Tidewell's rate is where it was, though the target was half. Bytes fell, but datagrams did not (about 18 a request at 200 nodes, before and after), and each costs about 110 µs of waking up
with cold caches. A bare quorum with no spare would take 8, at the price of the p99.

HTTP is no faster. Taking single keys past the router cut that thread's own code by a third in a profile, and it didn't show in the rate. With the ports and the protocol on one thread
(`f59ee42`), p99 at 80,000 a second was 19 to 40 ms against 128 to 240, which is the best lead.

## The last campaign

Seeds 9,200,000,000 to 9,200,199,999 ran at `f28846f`. None gave a wrong answer or lost a write. Three did not heal, and have not been diagnosed: 9200023052 and 9200082623
(promise 8, each after two recoveries) and 9200097289 (promise 7, a node that is not ready).

## The simulated figures

[The simulator](../../docs/internals/simulator.md#large-rings) runs the real protocol with capped uplinks, and starts with positions learned. Work takes no time in it. These are single runs of
`ringkeep-sim scale`, at 20,000 nodes and the full rate under `steady` churn unless a row says otherwise. Every history was linearizable.

| measure | target | simulated | flags |
| --- | --- | --- | --- |
| Gets on `wan.json`; cold keys alone | 140 / 290 | 131 / 288; 128 / 245 | `--nodes 20000 --records 200000 --ramp 10 --warm-up 5` |
| Writes | 190 / 370 | 185 / 349 | the same |
| Failed or over 1 s | 0.002% | 0.0003% | the same |
| Bytes that a node sends a second, copying aside: median, mean | 10,000, 11,000 | 8,400, 10,700 | the same |
| Addresses that a node meets in 30 s: median, worst | 1,000, 3,000 | 897, **3,687** | the same |
| On measured round trips between 208 cities: gets; writes | 140 / 325; 200 / 440 | **146 / 336**; **204** / 422 | with `--network FILE` |
| `contended` and `flash`: p99 of gets; of writes | 330; 370 | **365**; 350 | `--records 100000 --ramp 3 --warm-up 5 --seconds 5 --workload W` |
| Failed or over 1 s under `rough` churn | 0.03% | 0.010% | `--nodes 5000 --records 50000 --rate 3000 --seconds 120 --warm-up 5 --churn rough` |
| 20 owners die, three seeds: the longest get | 400 ms | **463 to 664** | `--nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none` |
| Their writes resume: median; worst | 1.2 s; 2 s | 1.07 to 1.17; 1.4 to 1.6 | the same |
| Flat 80 ms round trips, after 5% die: p99 of gets; of writes | 86; 130 | 85; 129 to **131** | `--nodes 1000 --flat 80000 --seconds 12 --warm-up 6 --churn none --kill 50` |
| 2,000 joins in a minute: failed; p99 of gets; routes right after | 0; 400; 30 s | 0; 296; 2 s | `--nodes 18000 --storm 2000 --records 100000 --warm-up 3 --seconds 60 --rate 17000 --churn none` |
| Served from the rest while each region in turn is cut off | 99.9% | 99.93 to 100% | `--nodes 2000 --records 10000 --warm-up 2 --seconds 22 --rate 2500 --cut-region NAME` |
| The same for two clusters of nearby cities | 99.9% | 99.92 and 99.995% | with `--network FILE` |
| Bytes that an idle node sends a second | 1,000 | 958 | `--nodes 20000 --records 20000 --warm-up 5 --workload idle` |

## Real links on 48 machines

One node each, with 100,000 keys a range and CUBIC. The delays and loss of `wan.json` are applied outside the machines, with an MTU of 1,500 and **10 Mbit/s each way**, so a
copy is bound by its receiver. The leaver and the victim were chosen for ranges near the mean. [The load tool](../../docs/internals/load-tool.md#real-links) has the procedure.

| measure | target | measured |
| --- | --- | --- |
| Gets; writes | 140 / 290; 190 / 370 | **161 / 298**; **216** / 358 |
| Slowest of 26 puts of 64 KiB; of 32 puts of 1 MiB | 1.2 s; 5 s | **1.5 s; 5.9 s**, with medians of 0.6 and 2.7. None failed. |
| p99 of other keys meanwhile: gets; writes | within 10% | 1% more; **12%** more |
| Handoff of a leaver's own range, beside 180 MB of its others; the longest wait there | 60 s; 1 s | **69 s; 1.2 s** |
| From a crash until every range has all its copies | 10 s + 1.5 × 57 s, the busiest receiver's floor | 89 s |
| Requests that failed through that leave, a join and that crash | 0 | 0 |
| Requests served from the rest while a quarter of the machines are cut off, from 10 s on | 99.9% | 100% |
| Requests that failed or took over 1 s in the 20 s after that cut healed | | 1.3% |

Power was then cut, dropping unsynced writes, to all but three machines at once, and later to one region. The record of 213,422 operations is linearizable. It includes a read-back of
all but 43 of the 20,032 written keys; those 43 were preloads that had never been acknowledged. `ringkeep check` still found ranges on the move a minute after the last cut.
