# An old tar archive and unmarked UTF-16 passed for text

**Found by** an independent test of the operator's tools.

**How it showed.** A header of tar's format v7 became a field's name. `delete --from` took keys full of NULs, with exit 0.

**Cause.** Archives were known by `ustar`, which v7 lacks.

**Fix.** A NUL in the first line refuses the file.

**Test.** `a_table_whose_header_is_in_doubt_is_refused`.
