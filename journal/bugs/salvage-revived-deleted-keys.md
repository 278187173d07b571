# Salvage in the middle of a merge brought deleted keys back

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A node was killed during a merge, and one bit of its manifest went bad. After `recover`, 3,100 of 7,000 deleted keys were served.

**Cause.** A merge of all runs drops removals as it goes. The rows that they hid live on in older tables, under a floor that only the manifest has. Salvage read every row.

**Fix.** Salvage obeys the manifest's floors, and passes over the older files that it doesn't list. The manifest's file has a spare copy on a later page.

**With no manifest** that was not enough: on a real node 14 of 8,000 deleted keys returned. A key is void in every file that is older than the oldest run in which it can be read, which is one age and one key for each floor.
The store writes that as the name of an empty file, after the manifest and before it removes anything (`voids.rs`). The statement stays true for ever, so a name that an earlier release leaves behind does no harm.

**The same mistake elsewhere.** A flush of two journals dropped a removal whose row was in the first, and a power cut could bring back the first alone. The removal is now kept.

**Weighed and left.** Keeping removals, or the newer inputs, until the merge ends takes room that a full node must be able to do without. So does a floor at each table's end, at a page a step.

**Cost.** The manifest is one page longer, or more. A merge of all runs syncs the folder once more at each step. Earlier releases ignore both additions.
A removal whose own bytes are damaged is lost like any row, so salvage then has the key's older one.

**Tests** (store). `salvage_in_the_middle_of_a_merge_brings_no_removed_row_back`, the same `with_no_manifest`, `whatever_a_crash_leaves_of_a_flush_or_a_merge_is_salvaged_rightly_with_no_manifest`
and `a_flushed_journal_that_outlives_a_later_one_brings_no_removed_row_back`.
