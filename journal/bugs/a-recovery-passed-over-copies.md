# A recovery passed over copies that answered

**Found by** independent tests of recovery and of storage.

**How it showed.** `recover` listed a replaced member's 300 records and a newcomer's 2, and kept the 2. It started a range from an empty disk while another
node had salvaged all of it. A range that only a replaced member had could not be recovered at all.

**Cause.** A recovery read only full members and witnesses of the newest roster. With none, it kept whatever its claimant had, and the claimant was picked by ID.

**Fix.** A status counts the records that lie outside a node's ranges. Where no member is full, the plan lists every node that may have records, and the claimant
*borrows* from all of them: it must hear each, and takes each key from whichever has it. Writes and deletes that hollow members took under the newest roster
win. Among the rest the higher stamp wins, and a copy with no stamp counts as recent (`lent_state` in `replica/member.rs`).

**Considered and left.** Picking the fullest node alone is simpler. But it loses what a hollow member acknowledged, and two salvaged disks each lack other records.
Their counts also can't be compared, as a node doesn't know where the ranges of its salvaged records ended.

**Cost.** A key that was deleted after an older copy was made comes back, unless some copy still has its tombstone. Which of two copies with no stamps is
newer can't be known. A node of 0.2.0 lends nothing, so one that has such a copy must be upgraded first.

**Tests.** `a_whole_older_copy_is_joined_with_the_writes_that_a_hollow_member_took`, `a_range_that_only_a_replaced_member_has_is_lost_and_is_recovered_from_it`
and `salvaged_records_are_gathered_from_every_node_that_has_some`, in crates/sim/tests/long_shots/orders.rs.
