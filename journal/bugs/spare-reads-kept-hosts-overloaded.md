# Spare reads kept hosts overloaded

## The problem

After a region's return, a few percent of requests were slow for 45 s on real processes, all through a few busy machines. The simulator shows it in two minutes, on hosts that are 82% busy when all is well:

```sh
ringkeep-sim scale --nodes 1600 --hosts 16 --cores 3 --records 16000 --warm-up 6 --cut-region eu-west --cut-for 30 --seconds 75 --progress
```

Half a minute after the return, a node still sent 78 packets a second, against 50 when calm. Reads and reports were 17 of the 28 more, and the mending of tables 4.
A get asks another member once a reply is a seventh and 20 ms late. On a busy host every reply is, so each get asked over 8 members in place of 5.6, which kept the host busy.

## What was tried

One seed each. All rows but the first compare tables only every 30 s while a region's news is going round.

| variant | p99 of gets in the cut, ms | failed or over 1 s in the 45 s after it |
| --- | --- | --- |
| `4672ea5` | 1,916 | 20.4% |
| Tables compared less often | 2,193 | 20.2% |
| Patience covers the lateness of seven replies in eight | 3,582 | 15.3% |
| Twice that, and only one spare is asked while replies are late | 4,888 | 11.4% |
| The same with no spare | 5,569 | 6.9% |
| By the median lateness, with no spare | 5,199 | 9.4% |
| By three in four, with no spare, and patience in real time | 1,597 | 9.2% |
| Timeouts in real time too | 2,019 | 9.9% |
| That, with one spare | 1,563 | 11.4% |
| **As the seventh row, but only on a node that is short of processor time** | **1,521** | **9.4%** |

The middle rows made the cut far worse, and I first blamed dead members. It was the node's slowed clock: lateness was measured in real time, and then waited for up to sixteen times over.

Without the last condition, `rough` churn at 2,000 nodes had 0.138% of requests over 1 s, against none. Its nodes with lines that add 500 ms have no time for a second question, and do well to ask all.
So a queue that is outside the node, such as an emulator's that is behind, still draws spare reads.

Comparing tables less often gained nothing in waits by itself, and an eighth of the bytes of news.

**Real processes have not confirmed the gain.** `bench/pressure.py cut --workload flash`, which needs nftables, ran once on `4672ea5`: 180 nodes on four cores had 1.0% of requests over 1 s in the 45 s after the return.
So small a ring lacks the large ring's ways of keeping quiet. The new build has not been run that way.

## Starved cores

A stress run had once shown puts failing for a minute on starved cores. `bench/pressure.py starve` runs busy loops beside real nodes of `4672ea5`, once:

| nodes, requests a second, loops on each core | failed or over 1 s meanwhile | in the next 45 s | later |
| --- | --- | --- | --- |
| 24, 480, 200 | 99% | 0.18% | 0 |

Each thread then has 0.5% of a core, which can't carry that load, and the ring is well again within seconds. The failure with uplinks blamed was not reproduced.
An earlier run seemed to show a collapse that outlasted the starvation. My script was ending its loops one by one, on the starved cores, and took minutes over it.

## Left

- The target of 1% is missed on hosts this busy. The slowest of them are at their limit when all is well.
- A node that is cut off sends up to 100 packets a second: a third are reads that can't succeed, and a third are lookups by fingers with their acknowledgements. What starts those lookups was not traced.
- The return moves every range, which is about 6 packets a second for half a minute.
