# A full member never matched

**Found by** an independent test of disks.

**How it showed.** One of three disks was full, and all three nodes were restarted some minutes later. The range could never be listed again, and stopped when that node did.

**Cause.** A hash covers notes. The others had trimmed theirs, and a spent member writes no trimmed rows. So every such record was sent again, until its orderer had sent a spent member all that it may. A member that had been off differed in the same way, as it goes by the last `past` that it heard.

**Fix.** Trimming takes effect in memory, for every read, and rows are written apart from that. To hash a row as trimmed and go on using its notes would have let an edit of them pass. A sweep also names the tick up to which its orderer has trimmed, and the member goes that far if the sweep's own bounds show it to be past.
What is sent to a spent member still counts in full, even where it replaces as much, since a cramped store pays dearly for each rewritten row.

**Test.** `a_member_with_no_room_to_trim_matches_those_that_have`, and `a_member_that_was_off_while_the_others_trimmed_is_sent_no_record`.
