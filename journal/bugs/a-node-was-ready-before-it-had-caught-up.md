# A node was ready before it had caught up

**Found by** CI. About one run in ten of `website-stops` had a write refused as overdue, 20 ms after the gateway had said that it was ready, and 230 ms after its cut was mended.

**Cause.** `/readyz` asked only whether a get is served. A get needs a quorum's answers, and a write needs proof from before it arrived that the cut was over.

| node | what its write lost | for how long after the first get |
| --- | --- | --- |
| A gateway | [The time for which no other host had agreed](../decisions/a-write-loses-its-unchecked-time.md). An agreement counts only 50 ms after it came, since a waking machine's sockets may still be filling. | Up to 50 ms |
| A member | The same, and [the time apart](a-side-of-a-cut-gained-time.md) from members that it had neither listed nor asked the time | Up to 70 ms, at round trips of 80 ms |

My first staging failed no gateway in 12 seeds. The simulator has no sockets, so its nodes allowed no time for them. With the real node's allowance, 7 gateways of 16 and all 16 members refused writes.

**Fix.** The refusals are needed: such a write looks just like one that waited through a pause. So a node that has gone unchecked for 3 s is not ready until another host has agreed, its table is whole again, and the ports have had 0.25 s to read what waited.
The wait for the table ends after 5 s, as some node is always returning to a large ring. `/readyz?local=true` is unchanged, and so is the scenario.

My first form spared a node with no successor on another host, so as not to shut out a ring on one host. But a member that was cut off has no successor at all. Its rosters now count too.

**Tests.** `a_node_that_is_back_and_ready_refuses_no_write`, and `a_node_that_reads_but_is_catching_up_*` in crates/api/tests/readiness.rs. The scenario then passed 12 runs of 12, on a busy machine.

**Cost.** In those stories a node is ready 0.2 to 0.6 s later after a cut. No message, and no request waits.

**What is left.** Nodes that were cut off together agree with each other, and don't count as catching up.
