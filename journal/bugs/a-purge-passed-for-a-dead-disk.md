# A purge passed for a dead disk

**Found by** an independent test of full nodes, on a model of a memory card of 10 MB/s.

**How it showed.** A node dropped a range of 300,000 records. One sync took 15 to 18 s, so it logged that its disk had stopped answering, and lost every seat. Release 0.4.1 did the same.

**Cause.** The purge moved 15 MB/s to the cache until 32 MiB were waiting. Each such batch also waited for the journal's flush, and that wait counted as a hung sync. Removals counted for nothing in the backlog, so an eviction had no bound at all.

**Fix.** [The gate](../decisions/one-gate-for-background-work.md) lets a purge write only while under 2 MiB wait, and has it rest for three times as long as its syncs took. A removal counts as 32 bytes. While a batch waits for a flush or a merge that is getting further, the driver says so, and the 8 s begin again. That covers copies and clients' writes too. The cost is that a disk which is merely overloaded keeps its seats.

**Test.** `a_slow_disk_that_drops_a_long_range_keeps_answering`, and `a_batch_that_waits_for_a_merge_says_so_only_as_that_goes_on`.
