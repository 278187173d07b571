# Two imports shared a checkpoint

**Found by** an independent test of the archivist's commands.

**How it showed.** A suspended import undid edits after a second run had finished its work.

**Cause.** Nothing locked the checkpoint.

**Fix.** `import` and `count` lock a file beside it.

**Cost.** The second run exits 2.

**Test.** `crates/cli/tests/client/later_edits.rs`.
