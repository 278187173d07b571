# A join made a hot key refuse fresh idempotency keys

**Found by** an independent test of writes across an emulated internet. At 300 keyed increments a second, about 400 got `cannot_tell` as a newcomer came to order the key.

**Cause.** The heir needed 45 round trips to fetch the notes, and a write waits for under 2 s.

**Fix.** Meanwhile it asks the members about each tag: whether any write that led to a salt had it. One round trip settles that, however hot the key is. The answer counts only if the owner's own notes lead from that salt to its tip.
A member that has seen the tag says nothing, so a second try waits for its note as before. There are two new messages, which earlier releases skip.

One question for each write still left 3 failures in four joins, on a crowded machine. It is now repeated, and while excerpts are arriving the write is sent back to its entry node instead of failing.

On a still more crowded machine, three runs then failed 1,772 to 6,236 writes. Two causes were found by reading. Each repeat named a new salt, so an answer that took over 400 ms never counted.
And a fifth chain pushed out a key's oldest, which has nearly all its notes. Now the shortest goes (`a_run_of_gaps_does_not_push_out_the_long_chain_before_it`).

**Weighed.** Holding the handover until the heir has the notes does nothing for an heir that must take over.

**Tests.** `a_hot_key_takes_them_as_a_distant_node_joins_and_comes_to_order_it`. The model has no members' memory, so `no_answer_about_a_tag_lets_a_second_try_be_applied` checks the rule against rival and forgotten histories.
