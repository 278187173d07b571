# Late writes that are left

> Its open cases are superseded by [A write is refused if most of its members were strangers](../decisions/strangers-are-refused.md).

What [the rule on late writes](../decisions/one-rule-for-late-writes.md) does not mend. Nobody but their author has tried to refute these arguments.

## No fix

| case | the world that looks the same |
| --- | --- |
| A pause that no two hosts ran through, and no wall clock shows yet | Take the pause out, and have the newer write sent a moment after the older. Each node gets the same bytes at the same readings of its clocks. There both writes must be served, in either order. |
| The same, with only some of a node's fellows' wall clocks set | Those clocks were merely set. `clocks` demands that no request fails then. This is a choice between two promises, and no proof. |
| Most hosts' clocks run so fast that an idempotency key is forgotten early | That much time has passed, over a slower network. Only keeping every key for ever serves both. |
| A proxy drops a condition on its way to a node of 0.3.0, before `require-version 0.4.0` | The client sent none, for the ring. The condition held, for the command. That node can't be changed, so only refusing all conditional writes through it would do. |
| A reverted node takes a delayed reply to a request that it has forgotten | The first history. With the same request, microsecond and random bytes, the node sends and gets the same bytes, and there it must take the reply. `known_issue_a_reverted_node_whose_history_repeats_*` stages that. So only [the odds](../decisions/serials-leap-at-each-request.md#what-is-left) can be bettered. A hash of the request in each reply would do that for unlike requests, and was not built. |

## Open

| case | state | test |
| --- | --- | --- |
| A side of a cut gains time and is paused whole, and its entry node's table is capped. That takes `--table-capacity`, or 262,144 nodes. | Tried: charging for lost successors too. A ring of six then began no late write on its first seed, but refused sound ones, as nothing marks their return. A ring of 40 still began it late. [Sponsors](strangers-hid-a-cut.md) fail, as two capped tables may share no node. Untried: a chain of sponsors along fingers, at a lookup for each write. | `known_issue_a_side_with_capped_tables_*` |
| The same with whole tables, if a member that the entry node did not know starts between the cut's end and the write's. | Its first table has both sides. The model assumes this away. Untried: a first table could come with its giver's recent returns. | `known_issue_a_stranger_that_starts_as_a_cut_heals_*` |
| The same, if the members that it did not know have capped tables, or run an earlier release. | An independent test showed both on real processes: 1 to 9 of 40 puts undone, and 40 of 40 beside 0.4.0. Such a member can't say, and is believed. Not attempted: to refuse the write would also refuse sound ones after joins. Untried: asking a sponsor whether it missed them. | `known_issue_a_stranger_with_a_capped_table_*`, `known_issue_a_stranger_of_0_4_0_*` |
| Members restart onto a lagging time. Every host that is ahead hears of their break, and is paused for the lag before it has told them its time. | [Found by the model](two-rules-refuse-writes-as-a-cut-heals.md#the-model), and now shown in the simulator. Tried in the model: a node takes no gossip of a break from a peer that lags. It fails, as a member that is ahead learns the break from a promise, and passes it on. Untried: a node that is ahead of a broken time makes a second break, which owners must have known before a write's outset. | `known_issue_a_node_that_is_paused_ahead_of_a_broken_time_*` |

## Mended

| case | where |
| --- | --- |
| Members restart and take a thawed host's time, as in seed 9132002. | [One rule](../decisions/one-rule-for-late-writes.md). A story stands in for the seed. |
| A pause that only wall clocks show | [If all of them do](wall-clocks-leapt-together.md) |
| A clock that is far off its rate | [Slow](an-owners-clock-all-but-stopped.md), and [fast](a-fast-clock-forgot-keys.md) |
| A keyed write through a node of 0.3.0 | [Refused after the switch](old-entry-nodes-dropped-keys.md) |
| go-redis sends a split pipeline again. | [It always gets the tab](redis-clients-resend.md). |
| An unread batch is called unapplied. | [It is taken to have keys](a-keyed-batch-was-called-unapplied.md). |

## Older mechanisms

None was deleted. The models have only nodes of this release, and no clock that is unsure. So they can't show that owners' readings, stopwatches or vouchers are needless, and each of those has a story that fails without it.

The story of `no-write-is-taken-before-the-clock-is-set` had come to pass without it. By reading, such a write has no date, and where trails are kept an owner refuses that as one from 0.3.0. The story now runs without trails too, and there it fails without the clause.
