# Two disks that went back one after the other revived an ended roster

> Superseded by [One lost range kept a disk old in all](one-lost-range-kept-a-disk-old-in-all.md), as to its limit.

**Found by** reading the rules, and shown by an independent test of quorums: 68 and 88 of 100 deleted keys were read.

**Cause.** A disk from before its node held anything has no fences, and has the boot that an ended roster names. A node forgot its earlier boots
only after ten minutes of one run, so until then it took that roster's seat as intact.

**Fix.** It forgets them as soon as it holds a range and is seated again everywhere.

That alone was wrong. A newcomer that restarted before it heard of its seat was then blank in it, and restarts with no disk harmed left a range
waiting for an operator, in about one seed of 500. So a node now records the spans that it is asked to copy, and keeps its earlier boots while an
earlier run's is unanswered, for ten minutes at most.

That left a wrong answer, which the simulator showed: a backup from the middle of such a copy counted as old for those ten minutes, in full reach of the ring. So did any
backup of a node that held nothing, if it was given no seat. The node waited to be told of a roster that had ended, which nobody would ever do.

**Second fix.** It asks. From 5 s after its start it walks those spans with a leaver's clearance, or all the ranges near it if it holds nothing. A roster that names it is taken up.
Once a quorum of each other range shows an unsealed roster without it, it forgets its earlier boots. The 5 s let a seal that was drawn on the earlier run's word arrive.

**Weighed and not built.** Fencing each span at the epoch that was found. The old boots would still count in spans that were offered after the backup, while any one offer stayed open.

**The limit.** Until the ring has answered, the disk is the one old disk that the promises allow at a time, as is any that has yet to be seated again.

**Cost.** One more row, which 0.2.0 ignores. Such a node sends a few reads after a restart, and repeats them each second for up to ten minutes while a range has no quorum.

**Tests.** In crates/sim/tests/lost_disks.rs, `an_old_disk_that_has_been_healed_…`, `a_backup_from_the_middle_of_a_copy_revives_no_roster`, which waits 15 s where it waited eleven minutes,
and `an_old_disk_that_is_given_no_seat_…`. In old_disks.rs, `a_newcomer_that_hears_late_of_its_seat_still_has_its_vote`.
