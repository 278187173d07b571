# A full disk stops a node that has no reserve

- **Found by:** Reading how [the reserve](full-disks.md) is held.
- **How it shows:** On ext2, deletes fail once another program has filled the disk. On ext4 the same story passes.
- **Cause:** That file system has no `fallocate`, so the node goes without a reserve.
- **Fix:** Writing the ballast out would help there, but not where blocks are never written in place. There was no time to try it. The bug is open.
- **Test:** `test_gets_and_deletes_go_on_when_a_disk_with_no_reserve_fills`, in tests/test_disks.py, marked as expected to fail. None shows a reserve that is worn down.
