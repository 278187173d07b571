# A joined table passed for rows

**Found by** an independent test of `import`, as a lead.

**How it showed.** A table `id,author` followed 30 rows of `id,title`. Its header was stored as a record, and its authors as titles, with exit 0.

**Cause.** Past line 21, the key's name in its own column made no header, since `id,Indonesian` is a sound row.

**Fix, in part.** A row of words that has the key's name is a header if it follows 20 or more keys, none of which has a letter. The command stops there.

**Cost.** A table whose first key with a letter is the very name of its column, in a row of words alone, needs the column renamed, as it did in the first 21 lines.

**Still open.** Below keys with letters, such as `b30`, the header is still a row. Taking every key with a digit for a number would refuse a sorted list of user names.

**Tests.** `the_keys_name_below_numbers_begins_another_table`, `known_issue_a_joined_table_below_keys_with_letters_is_read_as_rows`.
