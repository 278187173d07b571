# A resumed import undid later writes

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fix that skips a line only if the ring holds it](a-resumed-import-trusted-its-checkpoint.md).

**How it shows.** A key has two lines, and both were stored before the import stopped. The resumed run puts the key back to its first line. If that run stops too,
the old value stays, while the command calls those records done. With a pipe that ends before the checkpoint it stays with exit 0, where a18be24 exited 2.
A resumed run also overwrites what others have edited meanwhile, and brings back what they have deleted.

**Cause.** Each line before the checkpoint was compared with the ring by itself, and written if it differed. A difference may be a loss, an edit, or a later line of the same key.

**Fix.** What was stored is compared and never written. A key whose last line differs is left as it is and named, and the exit code is 4, so exit 0 still means that the ring had every key's last line.
The one exception is where the ring tells a loss from an edit: the check of a base has just found each changed or deleted key to be the base's or the changes'. Those lines are written again, so a restore that is run from the top still ends right.

The checkpoint had the same fault. It named the first record that was not stored, so up to 100,000 stored ones after it were written again. It now lists the gaps, and takes in the batches that land while the command stops.
It has its hash of the input again, which refuses a pipe that is shorter or different.

**Not chosen.** Writing only each key's last line, as first proposed, still overwrites edits. Dropping the checkpoint when another import runs misses other machines and `recover`.

**Cost.** Two plain imports that overlap, run again from the top, end with exit 4, and the second must be run once more. A write that was unanswered at the stop, or made in the last second before a kill, is sent again as before.

**Tests.** `a_resumed_import_undoes_no_edit_or_delete_and_names_them` and `a_resumed_import_puts_no_key_back_to_an_earlier_line` in `crates/cli/tests/client/against_faults.rs`, and `resumed_changes_leave_the_records_that_they_added` in `backups.rs`.
