# Copying a range again after deleting it is slow

**Found by** an independent test of storage. A node that copies a large range soon after deleting it reads gigabytes, and its other gets may wait for seconds (7 s with 260,000 records).

**Cause,** from reading the code. Each split of a bucket scans all the deleted rows that are left, on the protocol's thread.

**Not fixed.** No fix was tried.

**Test.** None. It takes over a million records, and minutes.
