# Late writes that are left

What [the rule on late writes](one-rule-for-late-writes.md) does not mend. Nobody but their author has tried to refute these arguments.

## No fix

| case | the world that looks the same |
| --- | --- |
| A pause that no two hosts ran through, and no wall clock shows yet | Take the pause out, and have the newer write sent a moment after the older. Each node gets the same bytes at the same readings of its clocks. There both writes must be served, in either order. |
| The same, with only some of a node's fellows' wall clocks set | Those clocks were merely set. `clocks` demands that no request fails then. This is a choice between two promises, and no proof. |
| Most hosts' clocks run so fast that an idempotency key is forgotten early | That much time has passed, over a slower network. Only keeping every key for ever serves both. |
| A proxy drops a condition on its way to a node of 0.3.0, before `require-version 0.4.0` | The client sent none, for the ring. The condition held, for the command. That node can't be changed, so only refusing all conditional writes through it would do. |

## Open

| case | state | test |
| --- | --- | --- |
| A side of a cut gains time and is paused whole, and its entry node's table is capped. | Now shown in the simulator. Such a node does not see distant members go. To charge it for every stranger would refuse first writes in a calm ring. To take its table as a sample of the ring would refuse them after a large loss. Neither was built. | `known_issue_a_side_with_capped_tables_*` |
| The same, with a whole table, if the entry node started behind the cut. | An independent test showed it on real processes: after a pause of 13 s, old puts undid 28 to 35 of 40 newer ones, in three runs of three. Such a node never saw the far side go. Nodes that join the far side during the cut do the same, with no restart: 11 to 16 of 40. Untried: a member that it first lists after a write's outset could count as apart since its own start. | `known_issue_a_node_that_restarts_on_a_side_*` |
| An owner's clock runs at 1% of its rate. | Now shown in the simulator, with a put that the network held for 11 s. The owner's polls are as slow as its clock. An entry node at 1% to 1,000%, or an owner at 50% to 1,000%, undid nothing in that story. Untried: holding writes once a fellow's postmark is ahead. | `known_issue_an_owner_whose_clock_all_but_stops_*` |
| A member restarts onto a lagging time just before a pause. | [Found by the model](two-rules-refuse-writes-as-a-cut-heals.md#the-model) | none |
| A reverted node's new serial equals a forgotten one, and takes a delayed reply to it. | Still [a matter of chance](serials-leap-at-each-request.md). Untried: replies could repeat the write's hash. | none |

## Older mechanisms

None was deleted. The models have only nodes of this release, and no clock that is unsure. So they can't show that owners' readings, stopwatches or vouchers are needless, and each of those has a story that fails without it.

The story of `no-write-is-taken-before-the-clock-is-set` had come to pass without it. By reading, such a write has no date, and where trails are kept an owner refuses that as one from 0.3.0. The story now runs without trails too, but has yet to be run without the clause.
