# A killed import's write undoes the run that resumes it from a pipe

**Open.** There was no time for a fix or a test.

**Found by** an independent test of the fixes to `import`, in 2 of 2 runs.

**How it shows.** An import from a pipe, with `--checkpoint`, is killed while a proxy holds its last batch for 1.3 s. Lines after the checkpoint are corrected, and it is run again.
It exits 0, and all 20 corrected keys hold the old values.

**Cause.** Only a run that starts over waits out the killed run's writes (`start.count() == 0`, in client/src/import/mod.rs). The hash covers only what came before the checkpoint,
and a pipe has no size or date.

**To try.** Wait first whenever the input is no regular file.
