# A recruit's fence lifted an ended roster over the live one

**Found by** reading the code, and shown by an independent test of the core. After one `recover` and a cut that mended unevenly, 40 of 40 later writes were undone.

**Cause.** An owner draws up its next roster above every fence that its recruits report, because the first release joined a node's fences into one that
was too high. But an exact fence above the owner's epoch is proof that its roster has ended.

**Fix.** A node with such a fence doesn't answer that roster. A fence may be a joined one only if it is no higher than those that the disk had when this
release first opened it, and is less than a recovery ahead. Only those are still leapt. Owners also pass over a fence of 0.2.0 that is a recovery ahead.

Answering with a lower fence was no use: the owner would have climbed to it one seal at a time.

**What is left.** A fence that 0.2.0 wrote is still leapt by a roster a few epochs behind it, if that has a quorum. That takes two old disks that nothing gives away.
A recovery by 0.2.0 leaps 2^44, so its fences are safe. The rest is [a limit](../decisions/old-disks-that-no-rule-can-tell.md).
The promises allow for one such disk.

**An attempt that failed.** Obeying every fence mends that story. But one that `e25bc9c` joined is the same row, and then bars its node from a live roster for good: in
`a_node_whose_fence_is_too_high_is_given_a_roster_that_it_takes`, with no fault at all, a leave never ends. Asking the roster doesn't help, as a quorum of old disks answers just as a live one does.

**Not tried.** A node could compare each inherited fence with the ring's epochs after its upgrade, and obey those that are not too high. That would leave the nodes that were upgraded behind the cut.

**Cost.** One more field in the row of a disk's life.

**Test.** `a_roster_that_has_ended_does_not_leap_over_a_recruits_fence` in `crates/sim/tests/old_disks.rs`.
