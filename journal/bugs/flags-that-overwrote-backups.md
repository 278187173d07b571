# `--manifest` and `--checkpoint` overwrote backups

**Found by** a reading of the code, and an independent test of the operator's tools. `export --manifest` replaced a base, or its manifest, with exit 0.

**Cause.** Only `--out` was guarded.

**Fix.** `--manifest` replaces only a manifest that nothing needs, and `import --restart --checkpoint` only a checkpoint.

**Test.** `a_manifest_that_is_still_needed_is_not_overwritten`.
