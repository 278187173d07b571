# A read waits for the file system's index

- **Found by:** [Reading](../decisions/storage-engine.md), and then a trial on a real node. Its ext4 had free space in pieces of 12 KiB, so that tables had 500 to 700 extents. The node restarted on a fresh mount, and the device then stalled for 4 s.
- **How it shows:** A get of a cached key took 4.4 s, in both runs, and strace showed one `preadv2` with `RWF_NOWAIT` that took 4.0 s to return `EAGAIN`. With tables of one or two extents, that get took 0.02 s.
- **Cause:** The call starts a read ahead, for which ext4 must first read the file's extent tree. The protocol's thread makes the call, so the whole node waits, as if it were paused.
- **Weighed, not tried:** Other threads could make every read, as on overlayfs, where that more than halves the rate of gets. Asking `cachestat` first needs Linux 6.5 and an unsafe call, and a page can still go in between.
- **Fix:** None. The bug is open.
- **Test:** `test_a_read_that_waits_for_the_file_systems_index_holds_up_no_other_key`, in tests/test_known_issues.py, is expected to fail. strace holds the call up there, in place of a device.
