# Copying a range again after deleting it was slow

**Found by** an independent test of storage, on real processes.

**How it showed.** The second copy of 260,000 records read 10 to 24 GB, and a get of another key took 7 s.

**Cause.** The deleted range was one bucket. As records came back in order, each split scanned to that bucket's end, through all the removed rows, on the protocol's thread.

**Fix.** The index remembers between which IDs a bucket's records lie, and scans only there.

**Weighed and left.** Stopping at the bucket's count of records is not enough. The newest are not yet in the store, so the scan would still run on to the next live row.

**Cost.** About 60 bytes of memory for each bucket that was filled or split since the start.

**Tests** (core). `a_range_that_comes_back_is_not_scanned_again_for_each_bucket`, and `summaries_stay_right_through_writes_removals_joins_and_lost_fetches`.
