# Sound rows were called cut

**Found by** an independent test of [the fix for stray returns](a-stray-return-cut-a-value.md). No release had it.

**How it showed.** Of 90 rows that ended in CR, some with LF in quoted cells, `import` stored 61.

**Cause.** An LF inside quotes passed for the file's line end, and the first line of a longer row for a short row.

**Fix.** Line ends no longer count, and a row's cells are counted over all its lines.

**Test.** `no_sound_row_is_called_cut_whatever_ends_its_lines` tries all 2,187 ways to end seven lines.
