# A killed import's write undoes the run that resumes it from a pipe

**Found by** an independent test of the fixes to `import`, in 2 of 2 runs.

**How it shows.** An import from a pipe, with `--checkpoint`, is killed while a proxy holds its last batch for 1.3 s. Lines after the checkpoint are corrected, and it is run again.
It exits 0, and all 20 corrected keys hold the old values.

**Cause.** Only a run that starts over waits out the killed run's writes (`start.count() == 0`, in client/src/import/mod.rs). The hash covers only what came before the checkpoint,
and a pipe has no size or date.

**Fix.** Every run waits first, in `Resume::open`. So nothing is inherited, and the three places that carried the old run's doubt along are gone.
The checkpoint is now renewed after the wait. Before, a run that waited and was killed in its first second of writing left one that had already lapsed.

**Cost.** An import that follows a killed one within 15 s begins that much later. It used to wait as long at its end.

**Test.** `a_resumed_pipe_is_not_undone_by_the_run_that_was_killed`, in `crates/cli/tests/client/late_writes.rs`.
