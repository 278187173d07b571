# A clean stop could lose the values that `GETDEL` had deleted

- **Found by** reading [an earlier fix](old-values-were-shed-with-their-connection.md).
- **It showed** as replies that were cut off, for a client that took 2 s to read them.
- **Cause:** A stop gave every connection one second.
- **Fix:** It waits up to 8 s more while one is owed old values.
- **Test:** `a_stop_waits_for_a_slow_client_to_take_its_old_values`, in `crates/api/tests/old_values.rs`.
- **Left:** a slower client still loses them, and `host` and `dev` kill a node 8 s after asking it to stop.
