# Which rows a stray line break costs

**Problem.** [The rule for pieces](../bugs/a-stray-return-cut-a-value.md) stored `1,The Mill` above `on the Floss,` where every row ended in an empty column and the header did not.
It took the rows' length from the header, and from a first row that might be the cut one.

**Fix.** That length is now the longest among the rows of the first 21 lines, until a whole row is shorter. A header is neither a measure nor a piece.
A first try left the header a piece, and called `1,,` under it cut.

A stricter rule would have replaced the counting in `pieces.rs`. Each that was weighed costs sound rows:

| rule | what it breaks |
| --- | --- |
| Refuse a file in which any row's count of cells differs from the header's | A bad row no longer costs only itself, and a pipe has to be spooled. Files with uneven padding are refused. |
| Refuse a lone CR outside quotes | Files that end their lines in CR, and joined ones |
| Leave out both neighbours of every line that doesn't fit | A row with one unquoted comma, the commonest fault, costs two sound rows. It was tried before, and an independent test reported that. |
| Count cells exactly, with no allowance for punctuation | It stores `1,Eliot,The Mill` above `on the Floss, 1860`, which the present rule leaves out. |

**What is no bug.** `1,The Mill` above `on the Floss, 1860` is a valid table of two rows. In a table of three, `1,Eliot,The Mill` above `on,the Floss` is byte for byte a valid row above one that lacks a cell, which is named with exit 4.
Either takes two faults in one unquoted cell, a line break and a delimiter. No rule short of refusing the file stores no such piece: one cell may hold any number of lines that fit, before the one that does not.

**Numbers.** `1,200 pages` was first put among those. A second reading found that too wide, as numbers are where prose has a comma with no space after it.
A comma between one to three digits and just three now counts as punctuation. Beside a bad line, that can cost two sound rows of such numbers, which are named.

**Tests.** `a_comma_in_a_number_*`, `a_stray_line_break_in_padded_rows_cuts_no_value_whatever_the_header_has`, and `a_table_that_is_valid_as_other_rows_is_read_as_those`.
