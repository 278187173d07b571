# Rows that span lines were misread

**Found by** an independent test of imports, in three ways. The lines inside a bad row were stored as records. Two stray quotes in TSV swallowed 500 rows. A line break in the first row, with `--no-header`, made every line a key.

**Cause.** The reader gave up on a quoted cell at a bad byte or a limit, trusted any closing quote, and chose the delimiter by the first line alone.

**Fix.** A row's end is found by its quotes, whatever its bytes or length; lines that may have to be read again wait in a temporary file. The delimiter is chosen by the whole first row, and a stray quote or a title there is refused.
A cell whose lines are mostly whole rows makes its row bad, and the message gives the first and last line. Reading them as rows would be a guess, and a silent one.
In CSV such a cell is valid, and a short list of names looks the same, so up to nine lines are stored and named.

A quoted cell of several lines that also has a lone quote inside can't be told from a stray quote. Its first line is named as bad, and the others are read as rows.

**Cost.** A valid TSV cell, or a CSV cell of ten lines or more, that looks like rows of its own table must come in as JSON Lines.

**Test.** `crates/client/src/input/tests.rs`, from `the_lines_inside_a_bad_row_are_not_rows` on.
