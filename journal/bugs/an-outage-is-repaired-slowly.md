# An outage is repaired at an eighth of the cap

- **Found by:** Comparing [gentle copying](../decisions/copying.md#outages) with promise 8.
- **How it shows:** A repair that takes about 70 s at the cap takes 250 to 410 s.
- **Cause:** Nodes that go together mostly come back together, so their ranges are copied gently for up to 11 minutes.
- **Fix:** `gentle_copy_slowdown` of 1 ends it, and makes every passing outage cost a full repair. That was left as it is. The bug is open.
- **Test:** `known_issue_an_outage_is_repaired_at_an_eighth_of_the_upload_cap`, in crates/sim/tests/open_bugs/repairs.rs, marked as expected to fail.
