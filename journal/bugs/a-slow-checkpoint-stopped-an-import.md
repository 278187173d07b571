# An import stored nothing while its checkpoint's disk was slow

**Found by** an independent test of the operator's tools, with each sync delayed by 10 s, in 2 of 2 runs. [An earlier fix](an-imports-checkpoint-lagged-its-writes.md) had caused it.

**How it showed.** The import gave up with exit 2 and no record stored, and blamed the node.

**Cause.** A save allows writes for 17 s from when it began. After a slow one no write's fence fitted into what was left, and each waited for the next save until its fence was spent.

**Fix.** Each save adds the time that the last one took, up to two minutes.

**Cost.** On such a disk, the wait after a kill is that much longer.

**Test.** `the_time_that_a_save_takes_is_not_taken_from_the_writes`, in `crates/client/src/import/resume.rs`.
