# An unprinted summary failed an import

**Found by** an independent test of the archivist's commands.

**How it showed.** A finished import exited 3, so its rerun undid edits.

**Cause.** The checkpoint was gone before the summary failed.

**Fix.** That failure is only noted, as for `put`.

**Cost.** None.

**Test.** `crates/cli/tests/client/later_edits.rs`.
