# A key that is its column's name passed for a header

**Found by** an independent test of [the fix for joined tables](a-joined-table-passed-for-rows.md). No release had it.

**How it showed.** `word,1520` in a list of words, or `id,Indonesian` in one of languages, stopped the import.

**Cause.** The key alone decided.

**Fix.** Where most keys have no digit, such a line is a row if it is like the rows above: it has a figure or a gap in a column where they have, or it lies in its place among sorted keys.

**No fix** for the rest. Among unsorted words, `id,Indonesian` under `id,name` is a row, and `id,author` is a header. They differ only in their words.
Stopping names the line, and renaming the column mends it. Going on would overwrite records with another table's, with exit 0, so that is the price.
The other way round, a joined header that is like the rows, such as `country,2020` among figures, is stored as in 0.4.0.

**Test.** `a_key_may_be_its_columns_name_in_a_row_that_is_like_the_others`.
