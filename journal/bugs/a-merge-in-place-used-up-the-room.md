# A merge in place used up the last room

**Found by** an independent test of [merging in place](an-overfilled-store-never-opened.md), which caused it.

**How it showed.** A store of 500 MB was started with no reserve and 1.4 MB free. It rewrote itself into 700 short tables, filled the disk, and refused every get. 0.4.0 served from it.

**Cause.** Garbage of a third of the room began a merge of all runs, with tables of that length. Each table wastes part of a page and a line of the manifest, and together they wasted more than the garbage.

**Fix.** A squeezed merge begins, and takes each step, only while the garbage is eight times a page for every table that is left to write.
The first fix asked for only as much as those pages. The case passed once, though it still left 651 files, and that was wrongly taken for a merge that paid. An independent test then failed it twice in three runs. A trace showed most of the garbage at the end of the order, so the merge lost room at every step and stopped halfway.
The first rule also held for a store that could not open. An independent test found stores that stayed shut by it, though their first steps would have freed plenty. Those now merge regardless, but only until they can open: a third test found one that went on for 8 MiB more, and spent all that it had gained. `a_store_stops_merging_once_it_can_open` has that.

**Test.** `no_merge_in_place_takes_more_room_than_it_frees`. At first it failed with the fix too. A fifth of the tests' keys share a prefix, and so one block, whose whole length is counted as garbage when one of its rows is replaced. Real keys are hashes.

**Open.** Another test found that with no reserve and half a megabyte free, a store stays shut if its dead rows all lie at the end of the key order. A merge begins at the lowest key, and each step over live rows loses a little. The rule above goes by the whole store's garbage, so it does not see that. Merging from the middle would need a run to have holes as well as a floor, which is a new format.
Freeing some space cures it, and nothing is lost. `known_issue_a_merge_in_place_cannot_reach_dead_rows_behind_many_live_ones` shows it.
