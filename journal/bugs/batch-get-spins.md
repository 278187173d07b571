# A long `MGET` kept an owner on overlayfs reading

**Found by** an independent test of storage, on real processes.

**How it showed.** 45 s after one `MGET` of 64 values of 1 MB, their owner still read 2,000 MB/s.

**Cause.** A batch went on only when all its records were in memory at once. They didn't fit, so each fetch pushed another out, and a waiting message had no deadline.

**Fix.** A batch has each record fetched once. Any that has gone again by then is declined, and read from the members. No message waits for the disk for longer than a request may take.

**Test.** `a_batch_whose_records_never_fit_in_memory_together_is_served_and_then_its_owner_rests` (sim, `slow_disks.rs`), which made a million fetches before.
