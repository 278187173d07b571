# Bytes that could not be decoded were stored as U+FFFD

**Found by** an independent test of imports, in Shift JIS and UTF-16.

**Cause.** The decoder replaced them before lines were checked.

**Fix.** They become a byte that UTF-8 never has, so the line is bad as in any UTF-8 file. A byte-order mark now overrules `--encoding`.

**Test.** `bytes_that_are_no_characters_make_a_line_bad_in_any_encoding`.
