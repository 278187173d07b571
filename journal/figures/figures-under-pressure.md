# Where the figures since 0.2.0 come from

| [figures](figures-before-0.4.0.md) | commit |
| --- | --- |
| 4,200 processes | `5998e0e` |
| Simulated at 20,000 nodes under load | `ff18f6f` with the changes of `a0d1d0b` |
| Simulated joins | `8c1246a` |

We ran 4,500 processes, with `flash` at 20,000 requests a second, because its top key then has the full ring's load at under a quarter of the cost.
It does not show what the news of a cut costs 20,000 nodes.

## What two runs of 4,500 showed

They were on 30 machines, at `1b78e23` and `8c1246a`.

| while | target | first run | second run | second, without that generator |
| --- | --- | --- | --- | --- |
| Calm: gets | p99 300 | 152 / **304** | 152 / **2,434** | 152 / **304** |
| Calm: writes | p99 360 | 193 / 353 | 193 / **2,565** | 193 / **370** |
| Calm: failed or over 1 s | 0.002% | 0.0005% | **2.1%** | **0.003%** |
| Cut: served from the rest, from 10 s on | 99.9% | 99.99% | **99.4%** | 99.97% |
| Cut: p99 of gets | 400 | **517** | **24,000** | **1,034** |
| The 45 s after it heals: failed or over 1 s | 1% | **4.3%** | **8.9%** | **5.8%** |
| Later: failed or over 1 s | 0.002% | 0.002% | **0.27%** | 0.002% |

The simulator now agrees with real processes when calm: 145 / 295 ms against 152 / 304 for gets, and 186 / 348 against 193 / 353 for writes. The ring came through the cut both times,
and 45 s after the healing it served as before, but for one generator. 0.2.0 did not, though at 20,000 nodes.

The return is still slow, and the simulator says so only when hosts share processors. `vmstat` has the eight cut-off machines at 2 to 10% idle for the whole cut, against about 50% before it.
So they start their return with full processors. [That has since been counted and mended](a-region-on-busy-hosts.md).

The second run's calm p99 of 2.4 s looked like a regression. Split by machine, it was one generator, on a machine that was 5 to 9% idle before any fault, where the others were 30 to 75%.
Its waits were seconds for every kind of request, and the other 29 had the first run's figures. 
## The run of 4,200

It came after the cut-off side was made quiet, and that part held: those machines were 44 to 63% busy in the cut, as before it. Nothing failed on the larger side.
Calm gets had a p99 of 271 ms, down from 304, and a median of 169, up from 152.

The return still misses: 2.8%, where the simulator with shared processors gives 0.3% at 20,000 nodes. Both in the cut and after it, the slow requests come from a few machines,
at every kind of request. Those were 65 to 90% busy. This run had 183 nodes a machine, not 150, and an MTU of 1,500, which cuts each bundle of 8 KB into six packets for the tunnel.
Three of the slowest also ran collectors. We did not find out whether the machines or the nodes are at fault.

The first check of its record reported three keys as not linearizable. Each was a get that began 50 to 68 ms after a put had ended, and missed it. We had passed `--skew-ms 50` without looking.
Each of those puts came from generator 1, whose clock the load tool had measured at 57 ms behind the first collector's, while the three readers' were 77 to 100 ms ahead. So the operations overlapped.
With the documented bound, 179 ms, every key passes. That is a weaker check: it can't see a stale read within 179 ms of its write. A check that took each generator's own offset would.

## Campaigns

Each used seeds that had never run. None gave a wrong answer.

| commit | seeds | failed |
| --- | --- | --- |
| `f2c97ea` | 155,000 | 4 |
| `1ffa8c0` | 201,000 | 3, mended by `1673a8d`, `a4f21ed` and `55b15a8` |
| `f1f4c4b` | 201,000 | 2, below. [Later campaigns](../bugs/seeds-that-did-not-heal.md) followed their mends. |

| seed | what its trace shows |
| --- | --- |
| 8500612310 | Nine seconds after the last fault, an entry node sends a write to `a37635c5`, a former owner that was destroyed. Nobody gets it, and it ends as unknown 1.8 s later. |
| 8500615329 | At 17.7 s `cfd6cd41` seals a roster without its successor `d1460f60`, and has not seated it again 32 s after the last fault. The two stabilize with each other to the end. |

Both also fail at `8c1246a`, so the last three mends did not cause them.

## A revoked node that blamed its network

`a_replacement_key_governs_the_ring_and_the_retired_one_does_not` failed once: the log said that the node was revoked, and `status` did not. The only code that withdraws that
problem does so while the node is ready, and a restarted gateway was routing by the peers that it remembered. A revocation now stays until a round of greetings meets none.
This is from reading the code, as 40 more runs without the change all passed.

## 4,200 real processes

23 machines of 8 cores, joined with an MTU of 1,500, carried 4,209 nodes and 460,000 keys, under `flash` at 20,000 requests a second and `steady` churn, by [the load tool's procedure](../../docs/internals/load-tool.md#on-many-machines).
The delays, loss and uplinks of `wan.json` were emulated. Six machines, all of eu-west, were really cut off for 90 s. This is one run.

One of those six was 95% busy from the start, and served nothing in time. Its requests are counted in one column and left out of the other.
The record of 4.6 million operations is linearizable, given the 179 ms by which the machines' clocks were measured to differ. Every written key read back.

| while | target | all machines | without that one |
| --- | --- | --- | --- |
| Calm: gets | p99 300 | 172 / **over 1% failed** | 169 / 271 |
| Calm: writes | p99 360 | 206 / **over 1% failed** | 193 / 353 |
| Calm: failed or over 1 s | 0.002% | **4.3%** | 0 |
| Cut: served from the rest, from 10 s on | 99.9% | 100% | the same |
| Cut: p99 of gets | 400 | **3,352** | the same |
| The 45 s after it heals: failed or over 1 s | 1% | **6.1%** | **2.8%** |
| The next 25 s: failed or over 1 s | 0.002% | 0.0002% | 0.0002% |

The long waits in the cut belong to whole machines, cold keys included: ten of the seventeen had a p99 under 400 ms, and three had over 4 s.

## 20,000 real processes

These figures are those of 0.2.0, beside that release's targets.

100 machines carried 20,000 nodes, with 5 million records, at the full 68,000 requests a second, by [the load tool's procedure](../../docs/internals/load-tool.md#on-many-machines). The delays, loss and
uplinks of `wan.json` were emulated, with a region for each machine. The cut was real. In both runs the record of over 30 million operations was linearizable, and every written key read back.

**400 cores carry that load only just.** The median machine was 82% busy under `steady` churn, so the waits there are mostly those of full processors. With 800 it was 43%, and
`ringkeep check` walked all 20,000 nodes in 13 s.

| while | target | 800 cores | 400 cores |
| --- | --- | --- | --- |
| `steady` churn: gets; cold keys alone | 140 / 290 | **147 / 380**; 134 / 250 | **174 / 604**; 143 / 321 |
| The same: writes | 190 / 370 | **192** / 355 | **221 / 452** |
| Failed or over 1 s: `steady`; `rough` | 0.002%; 0.03% | **0.0029%; 0.042%** | **0.12%; 0.32%** |
| Three machines are destroyed: failed | | 3 of 1.5 million | 30 of 2.2 million |
| 2,000 joins in a minute: failed; p99 of gets; of 970 lookups, right 27 s later | 0; 400; all | **2; 501**; 970 | **249; 2,123; 969** |
| A region of 26 machines is cut off: served from the rest, from 10 s on | 99.9% | **96.5%** | **95.2%** |
| The 45 s after it heals: failed or over 1 s | | 20% | 91% |
| Bytes that a node sends a second under load: median, mean | 10,000, 11,000 | 9,000, **13,800** | 9,100, **14,100** |
| Addresses that a node meets in 30 s: median, worst | 1,000, 3,000 | 828, **3,268** | 844, **3,496** |
| An idle node: bytes a second; CPU; memory | 1,000; 0.1%; 24 MiB | 846; **0.25%**; **25** | 853; **0.23%**; **25** |

Hot keys account for the p99 of gets, and for most of the failures in the cut.
