# Two disks that went back one after the other revived an ended roster

**Found by** reading the rules, and shown by an independent test of quorums: 68 and 88 of 100 deleted keys were read.

**Cause.** A disk from before its node held anything has no fences, and has the boot that an ended roster names. A node forgot its earlier boots
only after ten minutes of one run, so until then it took that roster's seat as intact.

**Fix.** It forgets them as soon as it holds a range and is seated again everywhere.

That alone was wrong. A newcomer that restarted before it heard of its seat was then blank in it, and restarts with no disk harmed left a range
waiting for an operator, in about one seed of 500. So a node now records the spans that it is asked to copy, and keeps its earlier boots while an
earlier run's is unanswered, for ten minutes at most.

**What is left.** A backup from the middle of such a copy counts as old for those ten minutes. The node can't tell a roster that has ended from a
seat that it has yet to hear of.

**Cost.** One more row, which 0.2.0 ignores.

**Tests.** `an_old_disk_that_has_been_healed_does_not_help_the_next_to_revive_a_roster` in `crates/sim/tests/lost_disks.rs`, which waits 30 s where it
waited an hour, and `a_newcomer_that_hears_late_of_its_seat_still_has_its_vote` in `old_disks.rs`.

**What is left is a wrong answer.** `known_issue_a_backup_from_the_middle_of_a_copy_counts_as_old_for_ten_minutes`, in crates/sim/tests/open_bugs/old_disks.rs, restores the second disk a minute
after the first, and reads a deleted key. After eleven minutes the same story is refused. There was no time to try a fix.
