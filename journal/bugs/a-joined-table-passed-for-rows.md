# A joined table passed for rows

**Found by** an independent test of `import`, as a lead.

**How it showed.** A table `id,author` followed 30 rows of `id,title`. Its header was stored as a record, and its authors as titles, with exit 0.

**Cause.** Past line 21, the key's name in its own column made no header, since `id,Indonesian` is a sound row.

**Fix.** With `--key-field`, a row whose key is its column's name is a header, at any line. The command stops there.
A first rule held only below keys with no letter, and missed the header below `b30`.

**Cost.** A table with such a key needs the column renamed, unless [its row is like the others](a-key-passed-for-a-header.md).

**No fix.** A header that moves the key's name to another column, shares no other, and has a digit in the key's old place or a cell with no letter, is a likely row: `isbn13,id` is a book in Indonesian.
Refusing it would refuse every catalog that has a column `id` and that language.

**Test.** `the_keys_name_in_its_own_column_begins_another_table`.
