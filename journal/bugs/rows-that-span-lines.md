# Rows that span lines were misread

**Found by** an independent test of imports, in three ways. The lines inside a bad row were stored as records. Two stray quotes in TSV swallowed 500 rows. A line break in the first row, with `--no-header`, made every line a key.

**Cause.** The reader gave up on a quoted cell at a bad byte or a limit, trusted any closing quote, and chose the delimiter by the first line alone.

**Fix.** A row's end is found by its quotes, whatever its bytes or length; lines that may have to be read again wait in a temporary file. The delimiter is chosen by the whole first row, and a stray quote or a title there is refused.

Two stray quotes in CSV are byte for byte a valid cell of several lines, so no reader can be right about both. A first rule went by the cell's length: it passed short accidents with exit 0,
and [refused long sound cells](sound-cells-refused-as-rows.md). Now a valid row is stored, and if its lines would be whole rows too, it is named and the exit code is 4.
A doubled quote in the cell, or LF inside it and CRLF after, shows that a CSV writer made it, so files from Excel raise no doubt. In TSV, or if the cell is the key, a doubtful row is left out.

A second test found that the lines of a cell with a lone quote inside were stored as rows. A row with a broken quote now runs to the last quote that could close it, short of the next whole row with quotes of its own.
To stop the import there would be simpler, but would break the promise that a stray quote costs one row.

**Cost.** An import of valid CSV with LF throughout can exit 4, with everything stored. In a file with no quoting, the rows between a title that starts with a quote and one that ends in an inch mark are left out, until `--no-quotes` is passed.

**A file that is cut off.** The lines of a cell that the file ends in are byte for byte the rows after a stray quote, and were stored as rows, over other keys. Now they are all left out as one bad row.
So a stray quote with no lone quote after it costs the rest of the file, until it is mended or `--no-quotes` is passed. In TSV such a quote is still plain text, as documented, since few programs quote it.

No reader can keep both promises. Take these four lines:

```text
key,value
1,Emma
3,"Contents:
1,Arrival
```

If the quote is stray, "the rest are stored" requires key 1 to end as `Arrival`. If the file was cut off before `2,Exile"`, key 1 must stay `Emma`. The bytes are the same, so one reading must lose.
Leaving rows out is named, exits 4 and is mended by a second import. Storing them overwrites a record for good.

Three ways round were weighed. A final line break proves nothing, as `head` cuts there. A rest that is longer than any value may still be one cell, too large or of a column that is not stored.
Storing the rows only under missing keys still invents records.

**Test.** `crates/client/src/input/tests.rs`, from `the_lines_inside_a_bad_row_are_not_rows` on.
