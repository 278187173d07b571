# Writers that read no replies held the ports' memory

- **Found by** reading [an earlier fix](old-values-were-shed-with-their-connection.md).
- **It showed** as other clients' long gets being refused for 30 s.
- **Cause:** A connection that is owed old values is never closed to free memory, and nothing bounded what all such connections held. One short `GETDEL` also shielded an `MGET` of 70 MiB.
- **Fix:** Together they are spared 40 MiB, plain replies included. Past that their long gets and swaps are refused, before anything is destroyed.
- **Cost:** A burst of long swaps gets `TRYAGAIN` at 40 MiB, where it was 72. Such writers can still hold up each other's long swaps.
- **Tests:** `writers_that_read_no_old_values_*` and `a_short_old_value_shields_*`, in `crates/api/tests/old_values.rs`.
