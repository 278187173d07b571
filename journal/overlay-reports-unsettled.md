# On overlayfs a ring at rest is reported as unsettled

**Found by** an independent test of storage. On overlayfs, `ringkeep check` may call ranges of a ring at rest unsettled. Asking again within a few seconds clears it.

**Cause,** from reading the code. A range whose summary is not in memory counts as moving. The fetch that this starts is dropped before the node looks again.

**Not fixed.** No fix was tried.

**Test.** `test_a_ring_at_rest_on_overlayfs_is_reported_as_settled` in `tests/test_known_issues.py`, which is expected to fail.
