# A stand-in keeps a range

- **Found by:** An independent check of clients' requests, on real processes.
- **How it shows:** After an owner's slow line mends, a stand-in keeps its range for five minutes or more while writes go on. Requests are served.
- **Cause:** A line that was choked stays on probation for 300 s, and writes to any range count as keeping it busy.
- **Fix:** None was tried. The bug is open.
- **Test:** `known_issue_a_stand_in_keeps_a_range_after_its_owners_line_has_mended`, in crates/sim/tests/open_bugs/lines.rs, marked as expected to fail.
