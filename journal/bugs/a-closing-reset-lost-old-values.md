# Closing a busy connection lost the values that `GETDEL` had deleted

- **Found by** an independent test of [an earlier fix](a-stop-lost-old-values.md), on a line of 5 Mbit/s.
- **It showed** as a reset after a clean stop, with 17 to 31 of 100 values deleted and never delivered.
- **Cause:** A reply counted as delivered once the kernel had it. The client's next command met a closed socket, and the kernel dropped what it had yet to send. Any other closing did the same after 2 s.
- **Fix:** A closing connection reads on until the client has acknowledged everything. A full port spares one whose old values are still in the kernel.
- **Cost:** An open connection that has ever asked for an old value adds 2 s to a stop, unless its client closes.
- **Test:** `a_connection_that_still_sends_is_not_reset_*`, in `crates/api/tests/old_values.rs`.
