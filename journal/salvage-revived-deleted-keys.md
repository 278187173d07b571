# Salvage in the middle of a merge brought deleted keys back

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A node was killed during a merge, and one bit of its manifest went bad. After `recover`, 3,100 of 7,000 deleted keys were served.

**Cause.** A merge of all runs drops removals as it goes. The rows that they hid live on in older tables, under a floor that only the manifest has. Salvage read every row.

**Fix.** Salvage obeys the manifest's floors, and passes over the older files that it doesn't list. The manifest's file has a spare copy on a later page.

**Weighed and left.** Keeping removals, or the newer inputs, until the merge ends needs no manifest. But it takes room that a full node must be able to do without.

**Cost.** The manifest is one page longer, or more. Earlier releases read only the first copy. If both copies are lost in the middle of a merge, deleted keys can still return.

**Test.** `salvage_in_the_middle_of_a_merge_brings_no_removed_row_back` (store).
