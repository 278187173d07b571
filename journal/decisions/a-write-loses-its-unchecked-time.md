# A write loses the time for which its node was unchecked

> Superseded by [A stop hid one of two equal pauses](../bugs/a-stop-hid-one-of-two-pauses.md), as to stops.

**Problem.** All other hosts are frozen, and the entry node runs on. As they wake, it is frozen for as long, with a write in hand. Its clock then agrees with theirs, and the write is late by one freeze.
[The last mend](../bugs/three-suspected-late-writes.md#two-equal-pauses-again) charged a write only after a question had gone unanswered for 2 s. That left freezes under 4 s, and reading it again showed two more holes, of any length:

- Nodes of one host agreed with each other, and so never seemed unanswered. A story undid a newer write with freezes of 4.5 s.
- A fenced write's outset is the start of its fence's era, which is older than any agreement that was kept. So it lost nothing, and the commands and the Python client fence every write.

| option | verdict |
| --- | --- |
| Ask the time before dating a write after a quiet spell | The write may already wait in the frozen machine's socket. The answer comes after both freezes, and agrees. It would cost calm writes a round trip, for nothing. |
| **Every write loses the time since another host last agreed** | Chosen. It is the only evidence there is, and takes from a write's time to begin, not from its speed. An idle node's writes lose about 2 s of 9, and a busy one's a quarter of a second. |

A fenced write loses the longest spell since its earliest reading, and a spell of over 3 s ends an era of fences. A node that nothing else checks asks each second, where it asked every 2 or 4 s.
`pauses.rs` models the rule with 80,000 to 115,000 states for each deadline, and finds a late write without it.

## What no rule can tell

In each row, every node sees the same packets at the same times on its own clock. A rule that refuses the write on the left refuses the one on the right.

| the write is late | the write is sound | verdict |
| --- | --- | --- |
| The entry node's process is stopped throughout the first freeze. | It was only stopped, and the write came as it woke. | Served. I first refused it. `a_report_that_nobody_awaits_teaches_no_route` then failed, and `late-writes` [demands such writes](../bugs/a-write-as-its-node-wakes.md) under promise 9. A stop still counts beside 3 s of silence, or a step forward. |
| The write comes with less time to begin than the freezes last, by a short fence or deadline. | It came to an idle node, between two checks. | Spared what it lacks of 3 s. Otherwise an idle ring would refuse most writes that are given a second. The default deadlines give 3 s and 9 s, and are spared nothing. |
| A second machine runs and freezes along with the entry node, and agrees with it. | No packet happened to pass between those two and the key's members. | Served, by argument alone. To charge the time since word came from each key's quorum would refuse every first write in a large ring. |

All three are a pause of a whole quorum that no clock shows.

## Besides

Five earlier fixes had no test that failed without them. Each now has one, and four have a named clause.

- Readiness after lost time was no fix on a member. A new run is alone for a moment, and that counted as a poll, so it read and judged ages by the lost run's clock before any peer had answered. The clock is now marked as inherited until one does.
- The route of an undated write also comes by a relay. Only a lane of the orderer itself needs the clause, as it can't relay to its own node.
- The ports' early mark is tested at the listener. The driver's three calls for it are not.

The new dice made a write beside a one-way cut take 2.004 s, where its story allows 2. One vote of a bare quorum was lost, and each copy for the three silent members moved the time by which that loss was judged.
A member that got no copy in the last round is now judged by the first. In 16 stagings the longest wait was 1.0 s on average, and is now under 0.7.
