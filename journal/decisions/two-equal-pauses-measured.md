# Two equal pauses, measured

> Superseded by [A stop hid one of two equal pauses](../bugs/a-stop-hid-one-of-two-pauses.md).

**Problem.** All other hosts are frozen while the entry node's process is stopped. It is then frozen for as long, with a write in hand, which later undoes a newer one. Every node sees what it would after a plain stop, with a write that came as the process woke.
The one mend is to refuse both, by taking out `a-stopped-process-has-missed-no-answer`. These are simulated runs of both choices, on 16 seeds each, with a deadline of 10 s and round trips of 160 ms.

| the first freeze lasts 12 s, and the second | newer puts undone, with the clause | without |
| --- | --- | --- |
| begins at once, and lasts 10 to 13 s | 14 to 16 | 0 |
| begins at once, and lasts 14 or 16 s | 0 | 0 |
| lasts 12 s, and begins after the process has run for up to 100 ms | 14 to 16 | not run |
| the same, after 170 ms to 3.5 s | 0 | not run |

| a plain stop, and then a put | refused, with the clause | without |
| --- | --- | --- |
| 2 to 8 s, and at once | 0 | 0 |
| 12 or 30 s, and at once | 0 | **16** |
| 12 or 30 s, and after 0.1 to 1 s | 0 | 0 |

So the loss takes a stop and two freezes with clocks that stand still. The second must begin within a round trip of the first one's end, and be at most about a second longer. The refusal takes one stop that is longer than the deadline, as of a laptop that sleeps.
Promise 9 has that write served, and the fault suite's `late-writes` [met such writes in 4 of 48 runs](../bugs/a-write-as-its-node-wakes.md). The clause stays, and so does the limit.

| narrower rule | why it was not built |
| --- | --- |
| Hold the write until a question that was sent at the wake is answered | It would mend the third row. In the first the process never ran between the freezes, and the answer agrees. |
| Refuse only if the key was written during the stop's last part | Busy keys always were, and they are the ones that get a write in that moment. |
| Count peers' packets by the kernel's times of arrival | Peers soon stop sending to a silent node, so it spares only stops of some seconds more. |

## A second reading

The runs stand, but they don't justify the verdict. **This is a fix left to try,** and a known issue, with `known_issue_two_equal_pauses_*`. The limit that 0.5.0 stated stays as it was.

- "The one mend" overstates. The last table has a rule that would mend the first table's third row.
- The [promises](../../docs/promises.md#late-and-unanswered-writes) already let a waking node refuse a write that it can't tell from a late one. And one that comes just after a suspend, as of that laptop, [is refused today](../bugs/a-write-as-its-node-wakes.md).
- So the clause keeps a lost write, to spare refusals within 0.1 s of waking.
