# A disk with no inode left stops its node

**Found by** an independent test of storage. A node whose disk runs out of inodes serves nothing until some are freed. If that befalls most of a key's replicas, gets and deletes fail too.

**Cause,** from reading the code. The reserve is one file, so it frees one inode where a flush needs several. The node doesn't count inodes as room.

**Not fixed.** No fix was tried.

**Test.** `test_gets_and_deletes_go_on_with_no_inode_left` in `tests/test_known_issues.py`, which is expected to fail.
