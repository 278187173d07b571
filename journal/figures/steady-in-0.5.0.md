# Requests beside faults in 0.5.0

The aim was that requests keep flowing while members die, change or lag. Most single faults now cost no request. A cut still does, and most targets are missed. No run had a wrong answer.

| measure | target | 0.4.1 | 0.5.0 |
| --- | --- | --- | --- |
| A cut beside a slow line: failed; failed or over 1 s | 0; 2% | 0.4, 7.0 and 0.5%; 6.9, 21.6 and 13.2% | **1.1, 0.5 and 1.0%; 6.6, 6.6 and 6.3%** |
| Each single fault but a region's cut: the same, at worst | 0; 0.3% | 0.27%; 2.0% | 0; 0.23% |
| A region's cut, in that ring | 0; 0.3% | 0.39%; 4.1% | **0.13%; 1.1%** |
| 20 of 1,000 nodes die: the longest get of their ranges | 450 ms | 424 to 537 | 406, **472** and **556** |
| Their writes resume, at worst | 0.8 s | 0.97 to 1.32 | **1.10, 1.00 and 1.37** |
| A region is cut off: failed or over 1 s in the first 10 s, outside it | 3% | | **6.8%** among [20,000 real nodes](../../docs/scale.md); 0.5% among 1,000 simulated |
| `ringkeep-sim matrix` | passes | never has | **Not run.** Each of its 60 runs takes over a core-hour, and 15 GB. |
| Failing seeds | under 1 in 10,000 | 18 in 20,000 | [**33 in 20,000**](seeds-that-fail-in-0.5.0.md) |

The deaths are simulated: `scale --nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none`, seeds 1 to 3, at `687c5c24`. The older figures beside them are 0.4.0's.
The simulated cut is one run of `scale --nodes 1000 --warm-up 5 --ordeal cut --cut-region eu-west --seed 1`.

## Real nodes

The first three rows predate the last mends. They are of 24 processes and a gateway at R = 7, with the uplinks of `homes.json`, over half behind NAT. A recorded load makes about 170 tries a second, with three hot keys.
A request counts if its entry node is unharmed and has a quorum in reach, until 15 s after the fault. `ringkeep-sim day` plays the same faults. The builds were `030ce414`, and `7c793066` with the mend on relays, in turn.
The machine was shared, and other rings ran on the same eight cores.

**The first row shows no sure gain.** IDs are drawn anew, so the cut took three of the hot key's seats in every run of 0.4.1, and only two in two runs of 0.5.0.
A further run of 0.5.0, with three seats cut, had 4.7% and 19.5%. It is left out of the table because its HTTP/2 client could not start, which need not be why it was worse.

The single faults had one run of each build, with 2,000 to 7,400 requests a fault.

| failed; failed or over 1 s | 0.4.1 | 0.5.0 |
| --- | --- | --- |
| kill -9 | 2; 0.18% | 0; 0 |
| A clean restart | 1; 0.10% | 0; 0.08% |
| A power cut of two | 1; 0.09% | 0; 0.23% |
| New addresses | 1; 0.07% | 0; 0 |
| A slow SD card | 0; 0.03% | 0; 0 |
| A household's upload | 11; 2.02% | 0; 0.19% |
| A death, and a newcomer | 1; 0.10% | 0; 0.05% |
| 30% off for the night | 0; 0.08% | 0; 0.08% |
| Six joins in 8 s | 0; 0 | 0; 0 |
| A region cut for 30 s | 15; 4.11% | 5; 1.11% |

## What stops the rest

None of these is shown to be a floor.

**A cut beside a slow line.** The three runs had 740 misses, and 61% were gets. The slow node held the key in 84%.

| when | misses | what the record shows |
| --- | --- | --- |
| The cut's first 12 s | 601 | The worst ranges were left with the slow node and other lines of 1 to 3 Mbit/s. Every quorum needs most of those until the dead seats are replaced. |
| The rest of the cut | 45 | |
| From its healing on | 94 | Writes are [refused as it heals](../bugs/writes-are-refused-as-a-cut-heals.md). |

Six simulated rings agree on the shape: 308 misses in the first 10 s, 122 from the healing on, and none between. Their share is lower, at 1.2%.
The mends that would bear on it were not built: choosing seats by uplink, and serving through a change of members.

**A get that has the members finish a write** would end few of them, and so was not built. It helps only a get that has a quorum's reports and no proof, and takes another round trip to that quorum.
These are the misses of `day --seeds 0..8`, by a build that noted when each get first had a quorum:

| requests that failed or took over 1 s | `bare` | `bare-busy` |
| --- | --- | --- |
| All | 577 | 3,800 |
| Writes | 405 | 2,153 |
| Gets with a quorum within 0.5 s, which it could end in time | **55 (10%)** | **61 (2%)** |
| Gets with a quorum within 1 s, which it could only shorten | 43 | 63 |
| Gets with a later quorum, or none | 42 | 842 |
| Other gets, such as those that waited in the line | 32 | 681 |

**The slow member's line is what stops the rest.** Of those misses, 71% and 89% came in the first 10 s. In a twin of `internet-bare-quorum`, that member is in most ranges' only quorum, and its 1 Mbit/s is full for the first 6 s.
Its modem drops up to half of what it sends until its rate is found. New orderers then fetch the writes that it has missed, through the same line. A round trip to it takes over 0.4 s, so a takeover's four (canvass, promises, fetch and write)
take 2 s or more, and no write to a cut-off orderer's range can end within 1 s until then. That floor alone is about 1% of the scenario's requests, by reckoning. The rest is not shown to be one.

| that twin, 12 seeds, 30,795 requests in the cut's first 12 s | failed | over 1 s |
| --- | --- | --- |
| dd6c6bf5 | 2,023 | 4,632 |
| With [the later last try](../bugs/writes-are-refused-as-a-cut-heals.md#timeouts-say-nothing-of-a-later-try), and each range's stall judged by its own quorum's pace | 1,863 | 4,955 |
| With that try, and no stall before 1 s | 2,355 | 5,021 |

Neither change to the stall was kept.

**A region's cut among 20,000.** The simulator has 0.5% where work takes no time. The real nodes shared busy machines, and [an earlier such gap](a-region-on-busy-hosts.md) closed once simulated hosts shared processors too. This one was not traced.

**The longest get** was [traced before](../decisions/gets-while-a-range-mends.md#the-longest-gets-after-deaths): a far reader needs a second round trip. Other gets took up to 600 ms, and 506 before the deaths.

**Writes that resume** were not traced. By reading, five waits come in a row: the entry node's timeout, the members' patience, their canvass, the heir's promises, and the write. The median of 0.77 to 0.90 s is already at the target for the worst.

## Not kept

The commit "Take a slow orderer's range without waiting for its offer" has an heir claim as soon as it hears the verdict. It also leaves dead members out of timeouts, answers no trial on a full line, and doubts a limit that a foreign queue set.
Simulated by `day --seeds 0..16`: failed requests, and the share that failed or took over 1 s.

| build | `upload` | `bare` | `bare-busy` |
| --- | --- | --- | --- |
| `7c793066` | 0; 0.66% | 166; 1.67% | 383; 4.65% |
| With that commit | 0; 0.51% | 149; 1.86% | 337; 4.02% |
| With [fewer relays](../decisions/no-relay-to-a-node-that-answers.md) instead | 0; 0.61% | 204; 1.83% | 348; 4.58% |

It gains in two and loses in one, and one seed's luck moves a share by as much. It adds a second way to take a range, so it stays out.
