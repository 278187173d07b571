# One long write to a dead range stopped the rest of its batch

- **Found by** an independent test of the client ports.
- **It showed** as 503 for over 800 of a batch's 999 sound keys, and as a shared Redis connection that began no write for seconds.
- **Cause:** A client's writes wait while a long one is 0.15 to 1.5 s old. At 0.5 s that one counts as stuck, and its alarm moves to its deadline, so nothing saw the 1.5 s pass.
- **Fix:** A stuck write is not waited for.
- **Test:** `a_long_write_that_is_stuck_stops_no_later_write`, in `crates/api/tests/windows.rs`.
- **Cost:** a long write that a full owner puts off has the line to itself for 0.5 s, and no longer, unless others are being served slowly.
