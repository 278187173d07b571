# Strangers hid a cut

> Superseded by [A write is refused if most of its members were strangers](../decisions/strangers-are-refused.md).

**Found by** an independent test of late writes, on real processes.

**How it showed.** Two of six hosts were cut off, gained 13 s, and were paused for 13 s with 40 puts in hand. The other side saved newer values, and the cut healed.

| during the cut | newer values undone, in one run | now |
| --- | --- | --- |
| The entry node restarted | 40 | 0 |
| Six nodes joined the other side | 5 | 0 |

**Cause.** [A write loses the time of a cut](a-side-of-a-cut-gained-time.md) only for members that its entry node saw go. One that it had never listed counted as never apart.

**Fix.** Such a member now counts as apart until it shows otherwise. The entry node names up to eight *sponsors*, which it listed at the write's outset.
The member says how long it has lately missed them. Only those count that were in its first table, or that it met over ten minutes ago.
A newcomer to a calm ring has them in its first table. A node from beyond a cut has missed them, or has only just met them.

**Not chosen.**

| idea | why not |
| --- | --- |
| A stranger is apart since the entry node started. | Joins would refuse writes. And a young node has its side's whole lead. |
| Only the owner checks the sponsors. | The owner may be of the entry node's side. |
| All nodes follow one landmark's time. | It costs a calm ring packets, and in a large one its news is older than a deadline. |

**What went wrong.** By reading, such a node at first refused fenced writes for a deadline after the cut, as it dated them into it. A stranger now begins a new era of fences (`*_sets_later_fences_apart_too`).

**Tests.** `a_node_that_restarts_on_a_side_*` and `*_at_the_other_sides_newcomers` fail without the fix, as does the model, `crates/model/src/strangers.rs`, which was written after it.
`newcomers_that_an_entry_node_has_not_heard_of_*` holds the other half.

**Cost.** Two new messages, and a round trip if most of a write's members are not known without it. A node keeps the last 512 strangers' IDs for ten minutes.
A node that started behind a cut refuses writes that arrive before it has listed the other side, if that side never knew its sponsors, however short the cut was.

In the simulator, no put of 14,040 failed as 57 nodes joined three. As rings of 60 restarted, 1,810 of 17,748 failed, and 1,811 without the rule.

**What is left.** [Capped tables, earlier releases, and a member that starts just as the cut heals](late-writes-that-are-left.md#open). By reading, so are a write that arrives before its node's first table is complete,
and a stranger that 512 others have followed.
