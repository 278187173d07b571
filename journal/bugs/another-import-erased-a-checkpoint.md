# A second import of one file erased the first one's progress

**Found by** an independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** A dump's import was interrupted, and its index was then imported, as the guide has it. The first command, run again, started from the top, overwrote an edit and brought a deleted key back, with exit 0.

**Cause.** A checkpoint was named by the file and the ring alone, so the second job replaced it, and then removed it.

**Fix.** The name has the options too. An import reads all the checkpoints of its file: it resumes from the one that fits, under the older name too, and outwaits the writes of all.

**Cost.** A checkpoint that is never resumed stays until the file changes and is imported again. A command of 0.2.0 doesn't find the new names, and starts over.

**Tests.** `an_import_with_other_options_leaves_the_progress_of_an_interrupted_one` and `an_import_outwaits_one_of_that_file_*`, in `crates/cli/tests/client/against_faults.rs`.

**Also a cost,** which an independent test of this fix showed: a stopped import that is then finished with other options leaves its checkpoint. A later run with the first options resumes it, names the keys that the ring lacks, and exits 4.
`--restart` or one more run stores them. To have a finished import remove the file's other checkpoints would bring this bug back.
