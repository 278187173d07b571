# On overlayfs a join never settled

**Found by** an independent test of storage, on real processes.

**How it showed.** With 240 values of 1 MB, ranges were still unsettled 75 s after a join.

**Cause.** A bucket whose rows were not in memory was left for a later write, which found them cold again. It grew until its summary needed more than can be fetched at once.

**Fix.** A split or a cut goes on when its fetch ends. It reads about 2 MiB at a step, and makes buckets of what it has read, so a bucket that is already too large shrinks too.
A step that gets no further is dropped until the next write or question.

**Cost.** On overlayfs, one fetch for each split.

**Tests** (core, `replica/disk/tests.rs`). `a_cold_bucket_is_split_when_its_fetch_ends` and `a_summary_that_was_cold_is_ready_later_though_its_bucket_never_fits_in_memory`.
