# An overlapping export emptied a finished backup

**Found by** a reading of the code, and then shown by an independent test that held up one system call.

**Cause.** The second export opened `FILE.partial`, and locked it after the first had renamed it to FILE. Likewise, a file was checked against its manifest by name, and opened again to be read.

**Fix.** The lock counts only if the file still has its name. A file is checked and read through one descriptor, and a read fails if its length or date has changed.

**Test.** The random nights in `crates/cli/tests/client/chains.rs` run exports of one name side by side, but seldom hit this window. The case with the delayed call is what showed it, and passes.
