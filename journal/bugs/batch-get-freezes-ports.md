# A few batch gets stopped both ports

- **Found by** an independent test of the client ports.
- **It showed** as 8 to 11 s with no reply, beside 30 batches that each named a value of 1 MiB 1,000 times.
- **Cause:** Each value was weighed byte by byte, even once the reply was full, in a loop that never yielded.
- **Fix:** An item is refused by its length first. After each MiB, the batch passes the turnstile that the Redis port uses.
- **Test:** `a_batch_get_spends_nothing_on_the_values_that_it_leaves_out`, in `crates/api/tests/guards`.
