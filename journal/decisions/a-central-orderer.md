# A central member orders a range's writes

A write goes from its entry node to the orderer, on to the members, and back. Placement already seats central nodes, but the orderer was the successor, wherever that is.
So writes took 184 ms at the median beside gets of 128. [The manual](../../docs/internals/placement.md#the-orderer) has the rule.

## Which member

An entry node seldom has a route, so the choice must follow from the records in its table. These are floors with no loss, disks or queues: 3,000 rosters as
`scale/floors.rs` places them, with learned positions. Waits are p50 / p99 in ms. The last two columns are for `wan.json`.

| orderer | `wan.json` | 208 measured cities | most ranges on one node | in one region |
| --- | --- | --- | --- | --- |
| The successor | 182 / 343 | 200 / 419 | 1 | 25% |
| The best, by true round trips | 143 / 312 | 162 / 348 | 15 | 70% |
| The least remote | 146 / 313 | 169 / 358 | 16 | 70% |
| The first within 40 ms of that, as a prototype had it | 150 / 315 | 173 / 361 | 16 | 48% |
| Remoteness, plus 16 ms a seat | 150 / 315 | 174 / 360 | 16 | 48% |
| Remoteness, plus up to 60 ms by a hash | 147 / 314 | 170 / 358 | 16 | 63% |
| The mean round trip to the holders | 144 / 312 | 164 / 349 | 16 | 75% |
| That, plus 4 ms a seat | 144 / 314 | 166 / 352 | 10 | 59% |
| **That, plus 8 ms a seat** | 145 / 315 | 169 / 355 | 7 | 49% |
| That, plus 12 ms a seat | 146 / 315 | 171 / 358 | 6 | 42% |

Remoteness comes from 18 pings. A node with lucky ones sits in all 16 ranges before it and looks best in each, so no rule that goes by it bounds the load.

The price is steadiness. When a member is swapped for a random one, the choice changes 36% of the time, against 27% for the prototype and 15% for the successor.
An orderer can't be given a margin to stay on by, as entry nodes don't know who it is.

## What else it took

| problem | what was done |
| --- | --- |
| An orderer that is not the successor looked its range up every 0.7 s. | The successor tells it of changes, by a hash that goes with each beat. The orderer's own table was rejected, as it can be wrong for minutes, or absent. |
| Each member knows which candidates have ignored it, so two could each find the other best. | The rank comes from the neighbourhood alone. A member that is to go comes last, as an orderer keeps its own seat. |
| Entry nodes expect a newcomer before it has a seat. | The orderer sends it the route each second, and stays on until it is seated. |
| An heir doesn't know that a copy waits for a reboot. | No handover is made for nearness meanwhile. |
| Release 0.3.0 hands a range back to its successor, and resends nothing. | The successor orders until the range keeps trails. |
| `scale --kill` and `bench failover` probed the dead node's own range. | They probe ranges that it ordered. |

A stand-in is now just the next in line: `placement/orderers.rs` replaced the separate choices of entry nodes, elections, handovers and resignations. A slow orderer still hands over sooner than a well one.
The core grew by about 230 lines.

## Three narrow uplinks in a row

That story missed its figures in 18 seeds of 40. **Wrong guess:** that a choked orderer warns only its successors, while its heirs may now lie before it. Warning them too changed nothing by itself: 18 of 40.
The cause was another change, by which only the first in line stayed on probation for a range's writes. Its slow heirs came back and choked again. With both mended, 1 seed of 25 misses. The second was not tried alone.

## What it gains and costs

Single runs of `ringkeep-sim scale`, seed 1, against 4672ea5. Other work landed between the two. With 2,000 nodes the flags are `--records 20000 --warm-up 8 --seconds 20`. No write failed in any.

| writes, p50 / p99 | nodes | the successor orders | a central member |
| --- | --- | --- | --- |
| `wan.json` | 2,000 | 184 / 339 | 149 / 317; 149 / 319 with seed 7 |
| The cities | 2,000 | 207 / 432 | 173 / 361 |
| Uplinks of 1 to 50 Mbit/s | 2,000 | 185 / 349 | 150 / 318 |
| `--hidden 0.4` | 1,000 | 197 / 360 | 153 / 333 |
| `--workload contended --rate 10000` | 1,000 | 186 / 343 | 148 / 319 |
| `--churn rough`, 90 s | 1,000 | 184 / 649 | 149 / 648 |
| `--cut-region us-east`, its first 25 s | 1,000 | 208 / 947 | 202 / **1,146** |

| other figures | the successor orders | a central member |
| --- | --- | --- |
| Writes of 8,000 that took over 1 s in that cut | 70 | **123** |
| KB sent a second: the mean node, the p99 node | 10.6, 36.7 | 10.1, 37.3 |
| Bytes a second when idle: mean, p99, most | 505, 714, 849 | **566, 954, 1,944** |
| `--kill 20`, three runs: writes resume, median; worst | 0.95 to 0.97 s; 1.09 to 1.16 | 0.80 to 0.81; 0.97 to 1.07 |
| The longest get of those ranges | 602 to 731 ms | **576, 991 and 1,011**; not traced |
| `--hottest die` at 200 and 470 puts a second: unknown | | 0 and 0 |

Real processes ran three times each, on a busy machine: `ringkeep-load bench wan --nodes 60 --hosts 60 --keys 3000 --rate 500 --seconds 40 --churn none`. The new build was a debug one.
Each run draws its own regions, and with so few nodes that matters as much as the change. So each has its gets' median beside it. Larger rings have yet to be run.

| writes, p50 / p99 (gets, p50) | | | |
| --- | --- | --- | --- |
| The successor orders | 191 / 329 (133) | 196 / 344 (158) | 240 / 401 (156) |
| A central member | 148 / 322 (117) | 152 / 326 (131) | 197 / 340 (158) |

## Not built

A member that gets a write meant for the orderer refuses it, which costs a round trip. It could pass the write on, as both are central. That needs a new kind of outcome, since a refusal is final.
