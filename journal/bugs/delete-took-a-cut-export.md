# `delete --from` took a cut export for whole

**Found by** an independent test of backups. Half of the keys stayed, with exit 0, even beside the manifest.

**Cause.** The manifest and the marks were checked in `import`'s entry, and `delete` went in below that.

**Fix.** Both use one entry. `delete` also reads a file with no manifest through before it deletes anything, since a damaged list may name other keys. A pipe is not held back for that, as it may be long or slow: its keys go, and the exit code is 4.

**Cost.** A filtered export, or empty input, needs `--ignore-manifest`, as for `import`. A file with no manifest is read twice.

**Test.** `nothing_is_deleted_by_an_export_that_is_cut_or_damaged`.
