# A restore that was run again left out keys that had come back

**Found by** an independent test of backups, on real processes, in 3 of 3 runs.

**How it showed.** Monday's file deletes keys, and Tuesday's adds them again. A restore was interrupted in Tuesday's, and run again from the top.
Monday's deleted them once more. Tuesday's resumed, called about half of them changed, left them out, and exited 4.

**Cause.** A resumed file of changes wrote its changed and deleted keys again, but no added ones, as if no earlier file could touch those.

**Fix.** It also writes the added keys that an earlier file of changes names. The comparison with the base covers those, so no edit of a value is undone. Their IDs wait in a temporary file once they pass 1 MiB.

**Cost.** The files of changes are read once more. Such a key that somebody deleted between the two runs was written again, until [a later fix](resumed-changes-undid-an-edit.md).

**Test.** `a_restore_that_is_run_again_from_the_top_keeps_the_keys_that_came_back`, in `crates/cli/tests/client/backups.rs`.
