# Rewrites overfilled a full ring

- **Found by** an independent test of copies.
- **How it showed.** On full disks of 400 MB, about 300 removals from sets of 200 KB stopped two or three nodes for good. So did conditional deletes that failed.
- **Cause.** Each stores the whole value again, and the old row stays until all runs are merged. Writes waited only for flushes, so dead rows took the room that the merge needed. One batch could also be 32 MiB, which is written twice.
- **Fix.** The meter knows how much batches may take and still leave room for the next flush and merge, on the disk and under the cap. A batch that does not fit waits while the upkeep has any work (`storage/mod.rs`).
  A spent node's batches stop at 8 MiB.
- **Test.** `test_removals_from_long_sets_leave_room_to_merge`, which fails on 0.4.0.
- **Cost.** On a full disk, rewrites go at the pace of the merges.
