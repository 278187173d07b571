# A broken pipe lost its checkpoint

**Found by** an independent test of the operator's tools.

**How it showed.** A download died, and the same command then undid later edits, with exit 0.

**Cause.** Any end of the input removed the checkpoint.

**Fix.** A pipe's checkpoint always stays, since a cut between lines can't be seen. A file's goes only after the summary, so a kill while repeats are counted loses nothing.

**Cost.** A script that pipes other records with the same `--checkpoint` needs `--restart`, and is told so.

**Test.** `a_pipe_that_ends_early_keeps_its_checkpoint`.
