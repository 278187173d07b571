# A merge voided cursors and undo files

**Found by** an independent test of [the fix for undo files](an-undo-file-outlived-a-recovery.md). No release had it.

| how it showed | cause | fix |
| --- | --- | --- |
| Some time after a power cut, nodes left between `diff --undo` and `import`. Of 1,000 keys, 280 to 585 stayed missing, and followers read those spans again. | Each range names its era for itself, and a merge gave one span the other's name. | The merged roster lists each span's former name. It holds only in that span, and only while the range keeps the roster's era. |
| An import was killed on a lone node and resumed after that had grown. It left about 9,000 records out. | A lone node's history was named by its run alone, so growing looked like a recovery. | The name's lower half is the recovery's. A lone node begins an era when it starts, as a ring does, so its run counts only for a cursor with no era. |

The second also let such lines outlive a recovery onto a lone node, which they no longer do.

**Not chosen.** Never merging ranges of different eras leaves them in pieces for good. A list of names with no spans [is unsafe](a-merge-hid-a-restore-from-the-feed.md).
The rule was not model-checked, as the model has no eras. It accepts only a cursor that the same span would have accepted just before the merge.

**Cost.** An optional field of rosters, on the wire and on disk: up to eight spans of about 55 bytes, and only after a restart of all of a range's members. A span goes at the first seal after the horizon has passed its merge.
Past eight, or where an earlier release passes the roster on, the span is read again as before.

**Tests.** `a_cursor_outlasts_merges_of_eras_and_no_power_cut`, `a_lone_nodes_cursor_outlasts_its_growth_and_no_restart`, `a_former_name_holds_only_in_its_own_span_*`.
`a_ring_is_sent_whole_each_time_*` forbids any reread after a death again.
