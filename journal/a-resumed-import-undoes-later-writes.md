# A resumed import undoes later writes

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fix that skips a line only if the ring holds it](a-resumed-import-trusted-its-checkpoint.md).

**How it shows.** A key has two lines, and both were stored before the import stopped. The resumed run puts the key back to its first line. If that run stops too,
the old value stays, while the command calls those records done. With a pipe that ends before the checkpoint it stays with exit 0, where a18be24 exited 2.
A resumed run also overwrites what others have edited meanwhile, and brings back what they have deleted.

**Cause.** crates/client/src/import/pump.rs compares each line before the checkpoint with the ring by itself, and writes any that differs.

**A fix must** write, of those lines, only each key's last, refuse an input that ends before the checkpoint, and say how many records it wrote again.
Undoing the first fix is no better: a restore that was run again then lost changes, with exit 0.

**Test.** `test_a_resumed_import_puts_no_key_back_to_an_earlier_line`, in tests/test_known_issues.py.
