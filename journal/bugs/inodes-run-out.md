# A disk with no inode left stopped its node

**Found by** an independent test of storage. Another program used up the inodes of three nodes' disks. Each stopped at its next flush, and every get and delete got 503.

**Cause.** The reserve was one file, so it freed one inode where a flush needs several, and gave up all its blocks for that one. The node didn't count inodes as room.

**Fix.** The reserve keeps 16 empty files. A file that can't be made is one of those, renamed, so no other program can take the inode in between. From then on the store frees none:
old tables are recycled as on a full disk, and a new manifest is exchanged with the old. A node that can't make its empty files up is spent, and says why.

**Weighed and left.** `statvfs` counts free inodes, but not under a quota, and file systems with no fixed number report all sorts of things.

**Cost.** 16 inodes a node. A restart on such a disk still frees a few for good, and a new `node.key` can't be saved there.

**Test.** `test_gets_and_deletes_go_on_with_no_inode_left` in `tests/test_disks.py`.
