# A write voided a recovery's seal, and left its floor

**Found by** a reading of [the fix before it](an-abandoned-recovery-undid-writes.md), and then staged in the simulator. It was not shown on real processes.

**How it showed.** A recovery that may lose writes was abandoned with one member sealed. The rest returned, and their owner missed that member's promise. It took one put, and died before its sweep.
Four of four acknowledged writes, of other keys, then had older values, and nothing was set aside.

**Cause.** A plain write voids a lower ballot's seal for its whole span. That is right for an ordinary seal, whose contents a quorum had.
A recovery's seal was the only sign that the floor under it was no quorum's work. Without it, that floor outranked every write that the recovery had missed.

**Fix.** The seal stays with each key until that key is replaced (`store_cell`). A member that has it takes no plain write, and the owner's sweep replaces seal and floor together.
An owner must store its own writes at once, so on its own disk a write voids the seal for that key alone.

**The same mistake elsewhere.** An owner that found no seal ignored such a member's fetched keys, but not its surveys. A hollow member that a recovery had sealed passed for full there. Surveys now bear the same flag.

**Weighed and left.** A member whose seal is voided could go blank. But a second recovery reads blank members, and would take that floor with no sign left, and set nothing aside.
Nor would it replace the flag, as a fetch doesn't void a seal. Voiding key by key at every member is simpler, but leaves a slot for each write until the sweep.

**The model** has one key and may lose any message, so it already covers both a write that is ignored and one that voids its own key's seal. It has no recoveries.

**Cost.** One optional field, which earlier releases skip. Their members keep the bug. Such a member is no help to a write's quorum until it is swept.

**Tests.** `a_write_leaves_no_floor_of_an_abandoned_recovery_without_its_seal` in crates/sim/tests/long_shots/abandoned.rs, and in the core
`a_write_voids_a_recoverys_seal_only_at_its_owner_and_for_its_key` and `a_bid_that_found_no_seal_takes_no_survey_from_a_member_that_a_recovery_has_sealed`.
