# Two rules against late writes refused sound ones

**Found by** the fault suite, and by independent tests of cuts and of clients. Release 0.4.0 served all of these. No answer was wrong.

The rules are that [a write loses the time of a cut](a-side-of-a-cut-gained-time.md), and that [a break voids older writes](a-break-dated-by-the-broken-clock.md). A build that printed each refusal showed the first two causes.

| how it showed | cause | fix |
| --- | --- | --- |
| `folder-copied` refused writes in 2 runs of 30. | A node that started behind the cut had broken the time. News of that voided each other node's writes for 0.25 s. | An owner's *term*, below |
| `recover` and `feed-recover` refused up to 23. | The range moved back within a second, with writes in hand from before its members were listed. They lost the cut's 37 s. | A sound range waits 4 s before it moves, if most of its next members are just back. |
| In the simulator, so did a write to a range that had yet to move. | A returning node gave a stale route, whose charge stayed. | Only a charge under which an attempt was sent stays. |
| A gateway that reached both sides of a cut refused one side's writes throughout. | Its table followed the other side. | It asks unlisted nodes for the time each second, while they answer. One that is not behind is not apart. |
| Joins made fenced writes fail, after an old cut or crash. | A table that forgot an absence took every later newcomer to have been apart since. | It keeps the IDs. |
| Fenced writes failed for a deadline after a cut. | A fence was dated a deadline before its end, and so into the cut. | A peer's return sets later fences apart. |

## Terms

An owner's promises tell it of every break that could hide an earlier write, and it orders each later write itself. So a break that it only hears of hides nothing from it.
For 2 s it goes on judging by the timeline as it was, and entry nodes leave the verdict to it. A term ends if the owner steps back or breaks the time, or most of its members restart.
An heir has no term. So one that knows of a further break tells it, and declines until the owner's term has it.

## The model

`crates/model/src/healing.rs` has ballots, gossip, terms, and an entry node that may be ahead of any member. It fails without the charge for a cut, and if a step back ends no term.

It holds at 11 million states, under two assumptions that its counterexamples forced:

- Members that run as a quorum for a whole deadline learn each other's time and breaks.
- A member that restarts and takes up a lagging time has caught up before the write arrives.

The second is a real gap of a poll or two, with or without terms. It takes a pause as long as the lag, of every host that is ahead, which begins in that moment.
One counterexample showed that a term must be renewed in less than a deadline.

## Not chosen

| idea | why not |
| --- | --- |
| The entry node dates a young write anew. | A paused write seems young. |
| Most members vouch that their clocks predate the break. | By reading: the range may have moved to nodes that were paused with the entry node. |
| A range waits whenever as many nodes as a quorum are back among its old and new members. | Built. On a busy machine `cut-half` then refused requests in 2 runs of 8, where a release build from before passed all 8. |

## Tests

The three scenarios and `members_that_return_hear_of_a_recovery_*` are as they were before they were excused. In `crates/sim/tests/ring_clock/`: `a_break_behind_a_cut_*`, `a_range_that_moves_back_*`,
`a_gateway_that_reaches_both_sides_*`, `newcomers_cost_a_write_*` and `the_end_of_a_cut_*`. The last holds only the core's half of its fix.

## Cost, and what still refuses

Such a range moves back 4 s later, and a handover after a break comes 3 s later. A gateway asks each lost node for the time five times.

A break still voids the writes in hand where most members restarted, or the owner is under 2 s old. A write still loses a cut that kept most of its members away as it arrived, or as its fence was read.

`folder-copied` still refused one write, in one run of 44, 0.5 s after its cut was mended. That was not traced. The key's range was already back with the member that had been behind the cut, which may have won it by a bid, and so declined nothing.

A later 90 runs all passed, so it is still untraced. `known_issue_a_break_from_behind_a_cut_*` stages the likely cause: the owner restarts as the cut heals, and the next has no term. Without the cut that put is served.
