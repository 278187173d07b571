# Changes with no manifest were applied unchecked

**Found by** an independent test of backups. A chain was copied without its manifests, a night was skipped, and `import` exited 0.

**Cause.** The check of the base began from the manifest.

**Fix.** A file whose first record is a change with no condition needs a manifest, or `--ignore-base`.

**Cost.** So do the saved output of `delete --dry-run` and the oldest undo files, which look the same.

**Test.** `changes_with_no_manifest_are_not_applied`.
