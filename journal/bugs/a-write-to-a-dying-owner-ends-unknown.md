# A write to an owner that dies can end unknown

- **Found by:** The fault suite.
- **How it shows:** The put gets 504, though a quorum is in reach.
- **Cause:** The owner took a later write before it died, so [no proof](../decisions/writes-to-a-dead-owner.md#what-stays-unknown) shows that it never had this one.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `known_issue_a_write_on_its_way_to_an_owner_that_dies_ends_unknown`, in crates/sim/tests/open_bugs/writes.rs, marked as expected to fail.
