# A cold start failed requests

**Found by** an independent test of full nodes, on a model of a hard disk under a real ext4.

**How it showed.** Seven nodes with 700,000 records each lost power. With seeks of 8 ms, requests then waited for seconds, for up to two minutes. In the worst run half of them failed for a minute, and sound nodes took their disks for dead.

**Cause.** Seven orderers kept about 100 spans on order from each disk, and requests' reads and syncs queued behind them. The digests that come before the hashes did the same, 64 at a time, since each new edge reads a bucket. The test's own notes had missed those.

**Fix.** [The gate](../decisions/one-gate-for-background-work.md), which has the figures and the costs.

**Test.** `after_a_power_cut_hashing_leaves_the_disks_queue_to_requests`, and `after_a_power_cut_a_member_hashes_a_few_spans_at_a_time_for_all_orderers_and_each_once`.
They replace `a_member_is_sent_no_more_spans_to_hash_than_a_round_trip_has_time_for`, which bounded what one orderer sent for one range. These bound what one member reads for all of them.
