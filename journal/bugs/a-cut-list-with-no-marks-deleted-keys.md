# `delete --from` used a cut export that had no marks

**Found by** an independent test of the operator's tools.

**How it showed.** Given the first 200 of 400 lines of an `export --keys-only`, or of an export of 0.4.1, it deleted 200 keys and then exited 4. The manual said that such a file is refused.

**Cause.** The reading before the deletions looked only at marks. The spread of the keys' IDs, which gives an unmarked export away, was looked at only while they were deleted.

**Fix.** The first reading is now a silent rehearsal of the second, so whatever would be reported at the end refuses the file first, with exit code 2.

**Test.** `nothing_is_deleted_by_a_cut_export_that_has_no_marks`.

**Cost.** The first reading also hashes each key, and counts repeats in `TMPDIR`. The head of a list of keys now needs `--ignore-manifest`, where it exited 4.
