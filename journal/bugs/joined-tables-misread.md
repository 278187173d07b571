# A later header with a renamed column passed for a row

**Found by** an independent test of the operator's tools.

**How it showed.** After `id,shelf,title`, the rows under `shelf,id,name` were stored or deleted under shelf numbers, with exit 0.

**Cause.** A later header had to have all of the first one's names.

**Fix.** A row stops the command if it has the key's name and one more of the header's. With `--key-field`, so does a row of words alone that has the key's name in another column.

**Cost.** A sound row of that shape stops it too, until the key's column is renamed. A header that lacks the key's name still can't be told from a row.

**Test.** `a_table_whose_header_is_in_doubt_is_refused`.
