# An intact recovery undid one that it had never heard of

**Found by** an independent test of the operator's tools, on real processes, 2 times of 2.

**How it showed.** An office with three of nine nodes lost its power and its line, and their ranges were recovered on the rest. The power came back first. `check` there said that a recovery would lose nothing, and `recover --intact` went ahead.
Once the line was back, 195 to 244 of 600 keys had their old values again.

**Cause.** An intact majority has every write of its own roster, and none from after a recovery that replaced it. But its order was dated like any other, and the later date won.

**Fix.** An intact recovery has no date. Its epoch is one leap above what its side has seen, and any other recovery's is three at least. So it only carries the old roster on, and gives way as that would have.

| option | why not |
| --- | --- |
| Refuse it on the smaller side | [Sides can't be counted](../decisions/a-recovery-needs-word-of-who-is-gone.md), and the earlier recovery may have been on either. |
| Ask for `--gone` here too | After a power cut some nodes are always missing. And the operator's word can't be wrong if it is not needed. |

A write that is born before a recovery's date is refused after it, as its note may be lost. With no date that does not apply, and by reading need not: an intact majority has every chosen state, with its notes and floors, as it does for a new orderer.

**What stays.** Until the line is back, the office serves old records, as it would have with no disk harmed. That is [the known issue](../../docs/known-issues.md#wrong-answers-and-lost-writes) of nodes that were wrongly called gone.

**Test.** `an_intact_recovery_gives_way_to_an_earlier_one_that_it_never_heard_of`.

**Cost.** None to nodes. The command draws up the order, so it must be of 0.5.1.
