# An import that a release began can't be resumed

**Found by** an independent test of the fixes to `import`, in 4 of 4 runs.

**How it shows.** An import is interrupted under a18be24 or e25bc9c. After the upgrade the same command says that the input does not begin like the interrupted one, and exits 3.

**Cause.** 7ddde35 changed the checkpoint's hash in `Feed::next` (client/src/import/feed.rs) to `xxh3(key, seed = hash ^ xxh3(value))`. The releases saved
`xxh3(value, seed = xxh3(key, seed = hash))` in the same field.

**Fix.** The releases' formula is back. Each value is hashed twice, as it was in them.

**Test.** `an_import_that_a_release_began_is_resumed`, in `crates/cli/tests/client/against_faults.rs`, has a checkpoint as both releases write it.
