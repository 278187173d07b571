# A stray carriage return cut a value

> Superseded by [Which rows a stray line break costs](../decisions/which-rows-a-stray-line-break-costs.md).

**Found by** an independent test of file formats.

**How it showed.** A lone CR in a row's last cell, in a file with LF, stored the text before it. Only the rest was named as bad.

**Cause.** Any CR ends a line.

**Fix.** Two neighbours are named and left out if one does not fit the table, and together they may be one row. Line ends play no part.
A line does not fit if it has too few cells or too many, or lacks the empty columns that every row so far has ended in.
The two may be one row if they have no more delimiters than a row, not counting those before a space or a line's end, which may be punctuation.

**Failed attempts.** Two went by line ends that differed from the rows' own. The first knew only one CR in a last cell, and [refused sound rows](sound-rows-were-called-cut.md).
The second missed breaks that were like the rows' own, in the first line, after a cell that ended in one, or before a quote. An independent test broke each in four ways.
A third left out the rows beside any short line, and no others. It missed padded tables and wide lines, and a row that only lacked a cell cost two sound ones.

**Cost.** A line of plain text, such as a footer, still costs up to two sound rows, until it is mended or removed. That is the price of storing no cut value:
`1,The Mill` above `on the Floss` and `1,Emma` above `End of list` differ only in their words. A piped row waits for the next line.

**No fix.** If the cell also holds unquoted delimiters, no piece may be short. `1,The Mill` above `on the Floss, 1860` is byte for byte two valid rows, which must be stored.
Differing line ends can't decide: they are promised to make no difference, and joined or edited files have them. A table of one column is the same.
So is a cut cell with a delimiter that no space follows: in a table of three, `1,Eliot,The Mill` above `1,200 pages` is a sound row above one that lacks a cell.
The short line is named, with exit 4. The third rule left the row above out too, but only by leaving out every such sound row.

**Tests.** `no_piece_of_a_row_is_stored_wherever_line_breaks_cut_it` tries every pair of places, with five kinds of break and three of line end. `a_stray_line_break_in_a_padded_table_*` has the other shapes.
`a_short_line_costs_the_rows_beside_it_*` and `a_row_that_lacks_a_cell_*` hold the cost,
and `known_issue_a_stray_line_break_beside_a_stray_delimiter_makes_two_rows` shows the limit.
