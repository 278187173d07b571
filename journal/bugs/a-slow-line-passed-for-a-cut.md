# A line that turned slow passed for a cut

**Found by** the [third run of 20,000 real nodes](../figures/where-the-time-goes.md#the-third-run). Under `rough` churn 0.17% of requests failed or took over 1 s, against a target of 0.03% and the simulator's 0.007%. No answer was wrong.

**A wrong guess.** I took it for something that only real processes do, such as asking for a stranger's credential. But 80 real processes under `bench wan --churn rough` had 0.009%, as the simulator has.

**The difference was the onset.** The large run steps from `steady` to `rough`, and measures the next 30 s. One node in a hundred then turns slow by 500 ms at one instant. In the simulator and the benchmark they had been slow from their start.
`scale --sudden` now does as the large run, and gave 0.1%. Nine in ten of those were writes through the slow nodes themselves, which are 0.118% of all requests.

**Cause.**

1. A node that turns slow finds its neighbours silent, and polls 16 random nodes to learn whether it is [cut off](../../docs/internals/ring.md#the-weather). Only a large ring does that.
2. The round ended after 500 ms, just before the first answer. Sixteen silences make a verdict, so the node refused its clients' requests as out of reach.
3. When answers did count, it took the cut for healed. It raised its incarnation, and distrusted its table for 20 s.
4. Meanwhile it asked a key's members before each write. That is two round trips of over 500 ms.

**Fix.** A round is timed from its first answer, and waits 1 s for that (`ring/detector/reach.rs`).

| 800 simulated nodes that take their ring for large, seed 2 | first 2 s | to 5 s | to 10 s | to 25 s | all | failed |
| --- | --- | --- | --- | --- | --- | --- |
| Failed or over 1 s, before | 0.23% | 0.22% | 0.05% | 0.05% | 0.085% | 13 |
| After | 0.02% | 0.09% | 0 | 0.005% | 0.015% | 0 |

With 1,600 nodes and `--churn rough --sudden --seconds 30`, seeds 1 to 3 went from 0.066, 0.039 and 0.057% to **0.013, 0.006 and 0.017%**, and from 36 failures to none. Those runs also have [the changes for a cut](../decisions/a-cut-leaves-time-for-requests.md).
The simulator had a third to a half of the real figure, so this may not be the only cause there.

What is left is mostly writes whose orderer has turned slow, in the seconds before [its verdict](../../docs/internals/bad-lines.md#slow-lines).

**Test.** `a_node_whose_line_turns_slow_does_not_take_itself_for_cut_off`.

**Cost.** A node that nobody answers, as when its own line has dropped, knows that it is cut off up to 0.5 s later. A line that turns slow by over 1 s still passes for a cut.
