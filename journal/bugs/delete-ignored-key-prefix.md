# Delete ignored key prefix

**Found by** an independent test of the archivist's commands.

**How it showed.** `delete --prefix` with `--key-prefix` removed other records.

**Cause.** The flags for a file were dropped without `--from`.

**Fix.** They are refused.

**Cost.** None.

**Test.** `crates/cli/tests/client/misreading.rs`.
