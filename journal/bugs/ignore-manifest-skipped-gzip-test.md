# `--ignore-manifest` skipped the test of a compressed backup

**Found by** an independent test of the operator's tools.

**How it showed.** One flipped bit garbled 129 good records.

**Cause.** A file with a manifest was taken as checked, though the flag had skipped its SHA-256.

**Fix.** `Manifest::checked` tests the stream whenever it skips the SHA-256. That covers `diff` and `export --since` too.

**Test.** `nothing_is_stored_from_compressed_input_that_fails_its_checksum`.
