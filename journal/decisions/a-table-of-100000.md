# A table of 100,000

## The problem

The table held 32,768 nodes. Beyond that, gets of far keys went by fingers: with two thirds of a simulated ring listed, their p99 went from 246 ms to 640.
The aim was the usual waits at 50,000 nodes, and a node that lists 100,000 in 64 MiB, fills its table in 30 s on 10 Mbit/s, and sends 2 KB a second under `steady` churn.

## Measuring one real node

Made-up records won't do, as a node pulls from random members and takes silent ones for a cut. So `crates/puppets` plays all the others, each with a real key, and makes a member's node and transport when it is first called.
`bench/crowd.py` joins a real `ringkeep node` to them. Three versions of it ran away, as each member that woke greeted others. Only the real node's 48 neighbours may now call anyone.

It is no whole ring. The other members share one true table and hold no records. News comes in batches as the heads would send them, and the real node has to pass one on as often as it would in the tree.

## What grows with the ring

I expected memory to be the worst, and planned a packed record. The first measurement, of `4672ea5` with `--table-capacity 262144`, met all three aims, so the cliff was only the default.

| what | at 100,000 nodes | what was done |
| --- | --- | --- |
| Memory | 48.5 MiB in all, where a node with a short table took 24 | Nothing. The default cap is 262,144, which by that slope is about 90 MiB. |
| Filling the table | 27.2 s. The line alone needs about 11. | A shard is 44 datagrams, so at 0.5% loss one pull in five lacks one, and waited two timeouts. It is now repeated 50 ms after its end has come. |
| Upload at rest | 1,305 bytes a second, of which news is 574 before headers | Nothing |
| Processor at rest | 0.4% of a core, on a busy machine | The status page's lookout copied and sorted the table every 8 s. The sort is gone, which was not timed. |
| What counts as a storm | Eight pieces of news in 1.5 s. Steady churn alone averages four. | It is a 2,500th of the ring, if that is more. |
| A region's return | 130 s at 200 a second, and more than a head's queue held | The pace and the bounds grow with the ring. They are unchanged up to 20,000 nodes, and were not run above. |
| Positions | A newcomer measures its own as it joins. A ring with none would take ten minutes. | Nothing |
| `check` | It asks every node and holds every answer, so about five times the 13 s of 20,000. Not run. | Nothing |
| The feed | A lap lasts 3 s at most, so a follower's node sends 33,000 polls a second. Not run. | Nothing |

Every run of `bench/crowd.py`, on a machine that ran other work throughout. The process that plays the ring is then late too.

| build | fills its table, s | MiB | bytes a second at rest |
| --- | --- | --- | --- |
| `4672ea5` | 27.2, 29.1 | 48.5, 48.3 | 1,305 |
| `cb8a8b9d` | 45.6, 36.6, 22.6, 23.0 | 51.0 to 51.6 | 2,524, 1,803, 1,460 |

The first two of the new build ran at a load of over 100 on 28 cores, and miss the aims. Only the last of each build ran side by side.

## 50,000 simulated nodes

`ringkeep-sim scale --nodes 50000 --keys 5000000 --records 50000 --rate 68000 --ramp 4 --warm-up 3 --seconds 10`, once, at `2f3c9f34`. It takes 21 GB and 25 minutes of one core.

| gets, p50 / p99 | cold gets | writes | failed or over 1 s |
| --- | --- | --- | --- |
| 135 / 279 ms | 128 / 246 | 185 / 349 | 0.0004% |

Those are about the figures of 20,000 nodes, which miss the targets for hot keys and for writes by as much.

## An idle ring's packets

Trails had put a node just over 4.5 packets a second. Comparing tables took 0.27 of those, also when nothing had changed for hours. After eight rounds with no change it now comes half as often.
A lost piece of news is then found up to 4 s later.
