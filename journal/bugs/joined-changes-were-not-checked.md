# Changes that were joined to an export were not checked

**Found by** reading.

**How it showed.** `cat full tuesday | ringkeep import`, with Monday's changes left out, exited 0 with a note.

**Cause.** Only the first record decides whether input needs a base, and a pipe has no manifests.

**Fix.** A change with neither a manifest nor a condition never gives exit 0, unless `--ignore-base` is passed. After plain records it is stored, and the exit code is 4.

**First attempt.** A filter of the keys so far, of 16 MiB, named a change of a key that no earlier line had. It missed a file that shared no key with later ones, as that input is byte for byte a sound chain.

**Cost.** The sound `cat full monday tuesday` exits 4 too, and so does a written file that mixes records and deletions. Both need `--ignore-base`.

**Test.** `changes_that_are_joined_to_an_export_pass_for_no_restore`.
