# An export that failed at once passed for an empty ring's

**Found by** an independent test of backups.

**How it showed.** With the first range down, `export | gzip` left a sound file of no bytes, and `import` of it exited 0.

**Cause.** A failed export [ended in half a line](backups-that-pass-for-whole.md) only once it had printed a record.

**Fix.** `export` and `diff --undo` print `{` at any failure, unless standard output is a terminal.

**No fix** for one that a signal kills before its first record. It can print nothing beforehand, as an empty ring's export is empty. `import` says that the input holds no records.

**Test.** `what_a_failed_export_printed_does_not_pass_for_whole`.
