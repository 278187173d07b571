# A long `MGET` keeps an owner on overlayfs reading

**Found by** an independent test of storage. On overlayfs, as in a container with no volume, one `MGET` of 64 values of 1 MB can leave their owner reading them over and over, with no request open. Use a volume.

**Cause,** from reading the code. A batch goes on only when all its records are fetched at once. They don't fit, so each fetch pushes another out, and a waiting message has no deadline.

**Not fixed.** No fix was tried.

**Test.** `test_an_owner_on_overlayfs_rests_after_a_long_mget` in `tests/test_known_issues.py`, which is expected to fail.
