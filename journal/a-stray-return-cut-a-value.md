# A stray carriage return cut a value

**Found by** an independent test of file formats.

**How it showed.** A lone CR in a row's last cell, in a file with LF, stored the text before it. Only the rest was named as bad.

**Cause.** Any CR ends a line.

**Fix.** A row that ends so is bad if what follows is too short to be a row. Files with different line ends can still be joined.

**Test.** `a_stray_carriage_return_stores_no_half_value`.
