# Damage to an export's temporary files went into the backup

**Found by** an independent test of backups, on a disk that changed one byte. `verify` passed.

**Cause.** The manifest's hash was taken after the nameless files had been read back.

**Fix.** Each chunk's hash stays in memory, and is checked when the chunk is read. `FILE.partial` is checked against the manifest before it replaces FILE.

**Cost.** The finished file is read once more.

**Test.** The two tests of damage in `crates/cli/tests/client/kept_backups.rs`.
