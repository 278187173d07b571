# A full disk stops a node that has no reserve

- **Found by:** Reading how [the reserve](full-disks.md) is held.
- **How it shows:** On ext2, deletes fail once another program has filled the disk. On ext4 the same story passes.
- **Cause:** That file system has no `fallocate`, so the node goes without a reserve.
- **Fix:** Where `fallocate` is not supported, the ballast is written out, 32 MiB at a time.
- **Open:** That is no help where blocks are never written in place, as on ZFS, and any reserve can be worn down. No test shows either.
- **Test:** `test_gets_and_deletes_go_on_when_a_disk_with_no_fallocate_fills`, in tests/test_disks.py.
