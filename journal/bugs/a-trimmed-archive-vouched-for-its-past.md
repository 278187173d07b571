# A trimmed archive vouched for its deleted files

**Found by** reading.

**How it showed.** `revert` could miss a vandal's changes that were in a deleted file, and say "0 in doubt".

**Cause.** It dated the deleted files by the changes in the oldest one that was left. Those may all be undated, or old records that a `reread` repeats.

**Fix.** That file must also have been written before `--since`. Otherwise the feed is read again from then. The file is no longer scanned where its time, its index or the rereads give the answer.

**Cost.** A copy that loses its files' times reads the feed again.

**Test.** `old_or_undated_lines_do_not_vouch_for_deleted_files`.
