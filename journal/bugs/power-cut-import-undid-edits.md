# An import undid edits after a power cut

**Found by** an independent test of the operator's tools.

**How it showed.** The checkpoint on disk allowed for 10,001 lines, and 14,275 were stored. The next run wrote the others blind.

**Cause.** The checkpoint's contents were synced, and its rename was not.

**Fix.** `checkpoint` syncs the folder after each rename and removal, and the parents of a new folder. A restore's flag is emptied the same way.

**Cost.** One more sync for each save.

**Test.** `every_change_to_a_checkpoint_is_synced_with_its_folder`.
