# After a cut, a node was asked the time a second late

## How it showed

CI found it, when other changes reshuffled `the_side_of_a_deposed_orderer_answers_only_while_its_last_vouch_is_young`. A cut had healed a second before, and every range had its members again.
A put through a node of the smaller side was refused, unapplied. The story failed so in 6 of 200 reshuffles. Earlier builds failed on one of those too, so my guess that the clock's new fields had done it was wrong.

## The cause

A write loses the time for which most of its key's members were apart from its entry node. A member is apart until the table lists it, or it has [told the time](two-rules-refuse-writes-as-a-cut-heals.md).
Unlisted nodes that had been heard were asked that on a beat of one second. Here the beat came 14 ms before the first packets from the other side. The ranges were whole again 0.7 s later, and the table only after 1.1 s.
So the put lost all 33 s of the cut, though its node had been exchanging messages with those members.

## The mend

The second now counts for each node that is asked, and a small ring looks for new ones every 50 ms. No node is asked more often than before, and the rule for writes is unchanged.
A large ring still looks once a second, as each of its nodes always has absent ones to go through. [Its refusals after a cut](../../docs/known-issues.md) stay a known issue.

The story then passed 400 reshuffles of 400. `a_node_that_is_seated_again_after_a_cut_refuses_no_write` moves the cut's end across the beat, and fails without the mend. My first form of it, with 24 seeds and the default table, passed without it.
