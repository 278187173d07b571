# On overlayfs a join may never settle

**Found by** an independent test of storage. On overlayfs, with hundreds of values of 1 MB, a join may never settle. Gets stay right. Use a volume.

**Cause,** from reading the code. A bucket whose rows are not in memory is not split, and grows until its summary needs more than can be fetched at once.

**Not fixed.** No fix was tried.

**Test.** `test_a_join_on_overlayfs_settles` in `tests/test_known_issues.py`, which is expected to fail.
