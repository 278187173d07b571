# A stray carriage return cut a value

**Found by** an independent test of file formats.

**How it showed.** A lone CR in a row's last cell, in a file with LF, stored the text before it. Only the rest was named as bad.

**Cause.** Any CR ends a line.

**Fix.** A row beside a line with too few cells is named and left out. The pieces of a row share its delimiters, so at most one has them all, and its neighbour has none. Line ends play no part.

**Failed attempts.** Two went by line ends that differed from the rows' own. The first knew only one CR in a last cell, and [refused sound rows](sound-rows-were-called-cut.md).
The second missed breaks that were like the rows' own, in the first line, after a cell that ended in one, or before a quote. An independent test broke each in four ways.

**Cost.** A short line, such as a footer, costs up to two sound rows, until it is mended or removed. A piped row waits for the next line.
An independent test found that a row of empty cells, or a lone byte-order mark at a pipe's end, cost sound rows too. Those are mended.

**Open.** A row is stored beside a line with too many cells, which a break and two delimiters make. To leave it out would triple the cost of the commonest bad line.
So is one that lacks only a table's empty last column. Both are in `known_issue_a_stray_line_break_in_a_padded_table_*`.

**No fix.** If the cell also holds unquoted delimiters, no piece may be short. `1,The Mill` above `on the Floss, 1860` is byte for byte two valid rows, which must be stored.
Differing line ends can't decide: they are promised to make no difference, and joined or edited files have them. A table of one column is the same.

**Tests.** `no_piece_of_a_row_is_stored_wherever_line_breaks_cut_it` tries every pair of places, with five kinds of break and three of line end. `a_short_line_costs_the_rows_beside_it_and_no_others` holds the cost,
and `known_issue_a_stray_line_break_beside_a_stray_delimiter_makes_two_rows` shows the limit.
