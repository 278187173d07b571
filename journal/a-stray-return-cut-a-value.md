# A stray carriage return cut a value

**Found by** an independent test of file formats.

**How it showed.** A lone CR in a row's last cell, in a file with LF, stored the text before it. Only the rest was named as bad.

**Cause.** Any CR ends a line.

**Fix.** If a row ends otherwise than the one before, the lines up to the next usual end are judged together. If at most one of several is a whole row, all are bad. Files with different line ends can still be joined.

**First attempt.** It knew only one CR in the last cell of a one-line row. An independent test of it found four more forms: LF in a CRLF file, two CRs, a CR in the first cell, and a CR after a quoted cell of several lines. It also [refused sound rows](sound-rows-were-called-cut.md).

**Open.** A break like the rows' own has the same bytes as a sound row above a short one. A break in a headerless file's first line has no earlier end to differ from. Both have a test, `known_issue_a_stray_line_break_*`.

**Tests.** `every_piece_of_a_row_with_stray_line_breaks_is_left_out`, `a_stray_carriage_return_stores_no_half_value`.
