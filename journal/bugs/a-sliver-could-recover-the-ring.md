# A node behind a cut could recover the whole ring

> Superseded in part by [Only the larger side recovers unasked](../decisions/only-the-larger-side-recovers.md).

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** Through a node that reached three hosts of many, `recover --yes` would start nearly every range empty. Its epochs are the latest, so they win when the cut heals.

**Cause.** The command looked at each range by itself, and never at how much of the ring had answered.

**Fix.** It [refuses](../decisions/a-recovery-reads-caches.md#a-node-that-sees-a-sliver-of-the-ring), unless it has `--most-are-gone` or every range that it would recover is intact.

**Test.** `recover_refuses_through_a_node_that_reaches_few_of_the_ring`, on real processes.

**Cost.** A ring that has lost over two thirds of its nodes takes one more flag.
