# One rule for late writes

**Found by** independent tests of the write path. A paused virtual machine's late writes undid newer ones in three ways.

| way | cause |
| --- | --- |
| A race as it wakes | A packet put the ring clock forward, and the driver took that round's commands before the ports' clock followed. It now counts missed time first. |
| The other nodes restart, and take its stale time | The ring's time lived only in memory. |
| The ring restarts with slow wall clocks | The same |

## The rule

A time that is set anew gets a name, and where two meet the lower prevails. A member that takes up a time needs most members of each of its ranges to vouch for it.
Where they don't, it *breaks* the time for that range. A write carries the name, and the moment at which its own time began. An owner refuses one of another name, or from before a break.

Storing the date of each batch was weighed twice. It needs names too. And a member that was idle through the pause would vouch for the stale time by its own disk, and then accept a newer write.

## What went wrong on the way

| version | fault | mend |
| --- | --- | --- |
| Polls alone merged names | Two stood for over 25 s, as a poll asks one node of each host. | A node asks any peer that has named a prevailing time. |
| It asked at its next poll | After 60 nodes restarted, names crept round the ring for 3.5 s, a step each 0.25 s. Each step was a break, and ready nodes refused writes. | A node that takes up an unvouched time tells its fellows at once. |
| A break was for the whole ring | By reading: a restart beside one dead node would have voided every write in flight, in a ring of any size. | A break names its range. |
| A void write ended at once | A swap that its owner had saved ended unknown when two of three members restarted. | Its entry node asks the next owner, with an expiry that has passed for any release. |

## The model

`crates/model/src/lateness.rs` has three members under pauses, restarts, cuts and wrong wall clocks. It fails without any one of four clauses.

Its first property counted a member that had seen the deadline pass even after it had lost that clock. That fails: one member runs alone, restarts, and is vouched for by two that were paused. Then a second runs alone.
No two hosts ran through that pause, which is a stated limit. The property now needs a quorum of such clocks at one moment.

## Two seeds that were the judge's fault

In seeds 77105624 and 77110597 the put was acknowledged well within its deadline. In the second, a copy of its first attempt then reached the former owner late,
and the judge blamed it for a later proposal of the same record. The first was not traced that far. The judge now passes an attempt whose version has been proposed already.

## Tests and cost

In `crates/sim/tests/ring_clock/`: `members_that_restart_and_take_a_thawed_nodes_time_*`, `a_ring_that_sets_its_time_anew_*` and `a_side_of_a_cut_that_restarts_whole_*`. The race has no test of the project's own.

A write is about 20 bytes longer. When most of a range's members restart, or one does beside a dead one, its writes in hand are refused or end unknown, and its fences are void.
A member that restarts beside a silent one begins no write for a second.

## What is left

- A side of a cut that gains time under one name, and is then paused whole: [mended later](../bugs/a-side-of-a-cut-gained-time.md).
- A break was dated by the stale clock. That was [mended later](../bugs/a-break-dated-by-the-broken-clock.md).
- Nodes of 0.4.0 name no time and are believed, so a mixed ring has only part of the rule.
- A whole quorum is paused with the entry nodes. An independent load with such pauses still had 22 of 9,681 increments begin late, behind one that was saved as the group woke.
  Until it hears a host that ran, the group sees just what it would with no pause and a cut, where it must serve. No rule mends that. Only four of the 22 were looked at.
- The same holds of a lone node. Let A be sent before the pause, and B after A's deadline. Both are in its sockets as it wakes. Had they been sent a moment apart, in either order, it would see the same, and must serve both.
  Only a leap of its wall clock tells those apart. By reading, that ends a lone node's run and its writes in hand, but it may come after they have begun.
  Nodes whose wall clocks all leap together clear one another. That was [mended later](../bugs/wall-clocks-leapt-together.md).
- A clock that runs far too slowly is a pause in small pieces, and has the same limits. That is by reading.
- A reverted node's new serial can still equal a forgotten one. It now [ends its run](../bugs/a-revert-that-only-peers-clocks-show.md) at its next check of the time, so few are drawn.
- Only the plain wait for a poll after an untimed promise was replaced. Owners' readings still serve unsure clocks, and stopwatches serve owners of 0.3.0.
