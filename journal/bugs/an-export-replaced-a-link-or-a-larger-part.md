# An export replaced a link or a larger part

**Found by** an independent test of the archivist's commands.

**How it showed.** The export exited 0, and the backup was stale or no longer whole.

**Cause.** The guard followed links, and the rename did not. A part was narrower only if wholly inside the old one.

**Fix.** Both are refused.

**Cost.** `--out` must name the target of a link.

**Test.** `crates/cli/tests/client/kept_backups.rs`.
