# What robustness costs a calm ring

Since 0.2.0 (`e25bc9c`) the node has gained a send budget, new admission, a new path for hot keys, and disk reads that never block. We measured what those cost
when nothing goes wrong. Bytes fell by up to a tenth, CPU a request is about the same, and **the highest rate on one network fell by a tenth to a quarter**. We found the
main cause. Its mend made a fault test fail more often, so the loss stood until [a later round](cost-of-a-request.md).

## Every run

Real processes on a virtual machine with 32 AMD EPYC CPUs, plain release builds, the two commits in turn. The benchmarks ran side by side on CPUs of their own and shared one
disk. etcd ran alone, which favours it. Every history was linearizable. Rates are in thousands a second.

| | 0.2.0 | `59a5455` | 0.2.0, second sitting | `8cd2d8d` |
| --- | --- | --- | --- | --- |
| `t7`: seconds a step; the generator's CPUs | 2; 4 | 2; 4 | 3; 6 | 3; 6 |
| R = 3 | 367, 283, 336 | 259, 238, 259 | 283, 400, 336 | 336, 259, 238 |
| R = 7 | 182, 182, 182 | 153, 153, 182 | 182, 182, 182 | 182, 166, 166 |
| HTTP | 83, 58, 83 | 90, 64, 69 | 54, 64, 69 | 64, 49, 41 |
| etcd 3.5.16, with steps of 5 s | | | 48, 40, 40 | |
| `t15 --nodes 150 --keys 3000`, emulated: seconds | 20 | 20 | 30 | 30 |
| CPU a request, ms | 2.24, 2.45, 2.28 | 2.35, 1.96, 2.39 | 2.29, 2.42, 2.27 | 2.30, 2.49, 2.53 |
| The median node, KB/s | 10.8, 10.6, 10.1 | 11.2, 10.4, 9.7 | 11.2, 10.8, 10.1 | 9.9, 10.1, 10.2 |
| The mean node | 11.8, 12.0, 12.2 | 12.0, 11.1, 10.8 | 12.1, 12.9, 12.7 | 11.6, 11.1, 11.2 |
| The busiest | 43, 47, 39 | 29, 35, 29 | 34, 46, 43 | 36, 31, 28 |
| Gets, p99, ms | 248, 297, 233 | 282, 297, 248 | 247, 249, 248 | 297, 249, 295 |
| Writes, p99 | 383, 354, 338 | 351, 353, 336 | 353, 382, 351 | 380, 343, 353 |
| `t8`: nodes | 60 | 60 | 100 | 100 |
| The median node, bytes a second | 995, 946, 977 | 822, 816, 817 | 901, 872, 876 | 770, 772, 788 |
| % of a core | 0.154, 0.173, 0.181 | 0.184, 0.202, 0.176 | 0.155, 0.155, 0.153 | 0.151, 0.159, 0.170 |
| MiB | 18.5, 18.6, 18.7 | 19.9, 20.0, 20.1 | 18.5, 18.4, 18.5 | 19.8, 19.8, 19.8 |
| `t8-memory`, on a busy machine: MiB | | | 34, 51, 53 | 32, 33, 40 |
| The median node's peak | | | 52, 73, 71 | 50, 48, 53 |
| The highest peak | | | 69, 85, 89 | 56, 52, 54 |

During the last run of `8cd2d8d` the machine waited 26 CPU-seconds for its host, against 10 at most in any other. That run's HTTP search failed its first step, at 105 ms.

The gets' p99 is near either 248 or 297 ms, and was the higher in four runs of six against one of six. Each run draws new IDs, and we did not trace it.

Overload is better. Offered 400,000 a second in the second sitting, the ring answered 401, 365 and 390 thousand, and 0.2.0 answered 400, 397 and 212.

## The wrong guess: work that is done twice

We expected the loss in code that repeats itself. Profiles of `59a5455` say otherwise:

| share of samples | R = 3 at 100,000 a second | 80 nodes, emulated internet |
| --- | --- | --- |
| All encoding, of which the budget's measuring is a part | 1.6% | 1.3% |
| The budget's own functions | 0.06% | 0.12% |
| The trace's scan of the outbox | 0.09% | 0.14% |
| `Proposal`'s functions | 0.09% | no samples |
| `Disk::cell` | 1.8%, where 0.2.0 spent 2.2% on it and on asking whether a cell is warm | under 0.4% |

Inlined code is counted with its caller. At 283,000 a second both commits take 19 to 20 µs a request, so we left these alone but for the last: `9eecdbf` no longer clones and drops a cached
record to warm it. Its gain by itself is too small to measure here.

## The cause: a busy processor taken for a slow line

On one network, a key whose round is over 8 ms old has its gets paced and read from the members, in case a line has turned slow. Near the processor's limit nearly every round
is that old. So once a popular key has one round, its gets leave their batches, and their rounds keep it so. A pipeline's answers go out in order, so all gets wait.

We switched each suspect by a variable, and ran R = 3 at 283,000 a second, six times each, two rings at once. No request failed.

| | gets' p99, ms | median | gets that were paced, of about a million |
| --- | --- | --- | --- |
| 0.2.0 | 54, 91, 54, 47, 63, 67 | 58 | none |
| With `9eecdbf` alone | 76, 81, 103, 100, 98, 184 | 99 | 7,000 to 86,000 |
| The limit grows by 16 of a strained node's rounds | 121, 77, 64, 84, 134, 125 | 102 | 500 to 8,000 |
| No pacing while the node is strained | 60, 108, 58, 76, 72, 84 | 74 | under 200 |
| That, and the sync thread measures nothing, and no reserve is held | 54, 83, 75, 77, 82, 64 | 76 | under 1,000 |
| Those, and twice the admission window | 63, 70, 62, 108, 99, 75 | 72 | under 1,400 |

So pacing is about three fifths of the gap in the median, and neither the reserve nor admission shows. The rest is not explained.

`5fc9cdd` raised the limit to 150 ms on a strained node. Side by side on a busy machine, `ringkeep-faults hot-key` then failed 4 runs of 8 against none, and in all
**6 of 14 against 1 of 12**. Other keys' requests were refused or ended unknown. In that test the lines do turn slow, and the flood most likely strains the nodes too, so strain can't tell the two cases apart. The simulator has no strain,
and passed 2,000 seeds. `8cd2d8d` takes the change out again: a ring that serves a quarter less at its very limit is better than one that refuses other keys beside a hot one.

## What to try next

- Pace a key on one network only while it has most of the node's open gets. That is so in `hot-key`, and never in `t7`, whose top key has 8%.
- Each call of a pipeline boxes and registers a timer of its own, and timers take up to 2.6% of the samples. One for each connection would do.
- On the emulated internet and at rest, the profile is as flat as before: switching threads takes 13%, and no function of ours has 1.5%. Only fewer wakeups will halve that, and the ports' pulse still runs on an idle node.
