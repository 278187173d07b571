# A leaver dropped its copy beside a silent newcomer

**Found by** reading, in an independent test of churn. A story then showed it. Six stagings on real processes lost no key, as a majority still has every record.

**Cause.** An orderer told former members to drop their copies once a quorum was in step, and so was every member that answered. A newcomer on a slow disk does not answer.
So a leave could take a range of three from three full copies to two, against promise 9.

**Fix.** Every member must be in step. A silent one is waited for until it answers, or is replaced.

I thought of sparing members that the ring holds dead. But such a range is a copy short, which is when a former member's copy is worth most.

**Cost.** While a member is away and keeps its seat, as for up to three minutes after a clean shutdown, a leave of one of its fellows waits, and former members keep their copies.

**Test.** `a_leaver_keeps_its_copy_while_a_newcomer_is_silent`.
