# An overlapping export emptied a finished backup

**Found by** a reading of the code, and then shown by an independent test that held up one system call.

**Cause.** The second export opened `FILE.partial`, and locked it after the first had renamed it to FILE. Likewise, a file was checked against its manifest by name, and opened again to be read.

**Fix.** The lock counts only if the file still has its name. A file is checked and read through one descriptor, and a read fails if its length or date has changed.

**Tests.** `a_file_that_another_export_has_just_finished_is_not_taken` and `a_file_that_is_replaced_reads_as_it_was_or_not_at_all`.
