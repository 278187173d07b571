# A stand-in keeps a range

- **Found by:** An independent check of clients' requests, on real processes.
- **How it shows:** After an owner's slow line mends, a stand-in keeps its range for five minutes or more while writes go on. Requests are served.
- **Cause:** A line that was choked stays on probation for 300 s, and writes to any range count as keeping it busy.
- **Fix:** Only writes that it would order count now. While those go on it still waits, as trials carry too little to show that it could bear them.
- **Test:** `a_mended_line_takes_its_range_back_while_other_ranges_are_written`, in crates/sim/tests/long_runs/bad_lines.rs.
