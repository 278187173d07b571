# Damaged input replaced records

**Found by** an independent test of the archivist's commands.

**How it showed.** A damaged compressed file, or a tar archive, stored garbled records.

**Cause.** Decoders give out bytes before the checksum, and nothing knew tar.

**Fix.** Compressed input is tested to its end first. Tar is refused.

**Cost.** It is unpacked twice, a pipe waits in `TMPDIR`, and a cut file stores nothing.

**Test.** `crates/cli/tests/client/misreading.rs`.
