# Full nodes that lacked nothing were not seated

**Found by** [runs on real processes](../decisions/what-a-recovery-cannot-know.md): in 2 of 22, with a lone survivor and two nearly full newcomers, nothing was recovered.

**Cause.** The range had been copied to the newcomers before it lost its quorum, and that filled them. A recovery seated only open nodes and listed copies, and beside a full member a spare copy is not listed.
The simulator shows just that. One of the two real runs left no such sign, and was not repeated.

**Fix.** A full node whose spare copy is as large as any is seated, after all others.

**A miss.** The first try changed nothing. A node's answer to the roll call was off by a bucket, so it seemed to lack records. A full node now cuts its index at the span first.

**Not chosen.** Seating any full node, and letting it decline. Each such attempt holds the survivors still for 10 s, and looks like progress, so the command would go on for ten minutes.

**Test.** `full_newcomers_that_lack_nothing_are_seated`.
