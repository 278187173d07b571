# A cut swamped three hosts

## The problem

With [20,000 real processes](../figures/large-runs-of-0.4.0.md), cutting eu-west off sent the other side's machines from 60% to 90% busy, and only 92.3% of their requests were served.

## What that run's records showed

| record | finding |
| --- | --- |
| Each node's costs | It sent 60 datagrams a second when calm, and 160 to 180 for the whole cut. |
| Requests by machine, 60 to 80 s into the cut | Three of 71 machines had median waits of 2.3, 3.6 and 7.5 s. They had been 80 to 92% busy when calm. Most others were prompt, and yet each failed about 2.6% of its cold gets. |
| Requests on the cut-off side | 0.13% were served, so placement had left few quorums there. |
| Traces of slow requests | A failing get asked ten or more nodes, once or twice a second, until its deadline. Many name one of the three machines. One hot key made two fifths of the sampled failures. |

So a range with three seats behind the cut and one on a swamped host had no quorum, and could not replace its dead. Its requests' retries tripled the ring's datagrams, and kept that host swamped.

**Wrong guesses.** I had suspected the central orderer, and then poor positions that put quorums in eu-west. Neither is needed to explain the run. Gets that ask all of a mending range were a part of it.

## Showing it in the simulator

Hosts that were all 74% busy failed under 1% in the first 15 s. It takes a few hosts that are far weaker than the rest, so `--weak-hosts` was added. Processors are now charged for each datagram, where a copy's chunk had counted as one.

```sh
ringkeep-sim scale --nodes 1600 --records 100000 --warm-up 6 --hosts 48 --cores 2 --weak-hosts 2 --cut-region eu-west --cut-for 45 --seconds 85 --progress
```

A calm node sends 49 packets a second there. Late in the cut it sent 128: 53 reads and 40 reports, against 18 of each, and 9 relayed messages. Probing the dead and moving ranges were over by then.
With no limit on processors, release 0.3.0 sends twice the calm number for ten seconds too, and then no more than before.

## What was tried

All on seed 0, which has about 0.5% of its requests' quorums behind the cut. Each row has those above it, unless it was dropped. The parts of the second row were not measured apart.

| change | 25 to 44 s into the cut: packets; failed; over 1 s | verdict |
| --- | --- | --- |
| None | 128; 5.0%; 4.3% | |
| Requests ask again only those that can help, relay seldom, and don't ask all of a mending range. A node with rounds of 400 ms ignores spare reads. | 62; 1.15%; 4.9% | Kept |
| It does so from 100 ms | 62; 1.05%; 4.5% | Kept. Earlier in the cut it saved 8 packets of 78. |
| Owners wait longer for a swamped member, hand it no range, and repeat no heartbeats to the dead | 61; 0.93%; 4.7% | Dropped. Its rounds took 3.5 s, and no patience served those ranges. |
| A node with rounds of over 0.5 s refuses a growing part of its clients | 57; 0.66%; 0.5% | |
| **The same from 1 s**, measured with the dropped row | **57; 0.58%; 0.5%** | Kept, as it refuses only what would be slow anyway |

Thrift alone quieted the ring, and left the weakest host swamped for good: it had nothing to spare when calm, so no backlog could drain. Its own clients are the only work that nobody else depends on.
Refusing them costs up to 1.7% of all requests for some 15 s, and the host is then well.

**Hot keys.** Grants went by the uplink alone. With the top key's quorum forced onto a weak host, under `flash`, requests over 1 s from 5 to 15 s into the cut were 11% at first, 3.6% with the rows above, and 1.3% once such a member cuts its grants back.
On `homes.json`, with [four keys](../decisions/gets-while-a-range-mends.md#figures) and seeds 41 and 42, the p99 of gets in a cut went from 557 and 386 ms to 488 and 383.

**Not built.** A swamped node could say so in its record, and readers would pass it over. But a quarter of the ring may be swamped in a cut's first seconds, and that news would cost about what it saved.

## On seeds that were not tuned to

| seeds 11 and 12 | before | `c876121c` |
| --- | --- | --- |
| Served from 10 s on | 92.05 and 99.76% | **99.47** and 99.98% |
| p99 of those gets | failed, and 3,983 ms | **3,071** and 325 |
| Packets a node, 25 to 44 s into the cut | 124 and 69 | 55 and 55 |
| Failed or over 1 s after the healing | 4.5 and 2.5% | **1.6** and 0.5% |

These are simulated. [The next real run](../figures/large-runs-of-0.4.0.md) served 99.94%, but had a quarter more cores, so it does not show what the change gains alone. The change adds about 130 lines to the core, tests aside, and deletes one rule. Its rules hold only in [an upheaval](../../docs/internals/ring.md#upheavals) of a large ring, as smaller ones were not measured.

## Left

- The first ten seconds of a cut, and the twenty after it, still cost twice a calm ring's packets. A host that is over half busy falls behind for that long.
- A node that refuses its clients fails requests that a longer deadline might have seen served.

Commit 54b602ab has the variants that were dropped, behind switches.
