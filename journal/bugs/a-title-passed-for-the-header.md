# A title passed for the header

**Found by** an independent test of the archivist's commands.

**How it showed.** A title named the key's column, and wrong keys were stored or deleted.

**Cause.** The first line with that name won.

**Fix.** Two different such lines at the top are refused, and so is a later header in another order. Following quoted cells during that search failed: it refused a file with one overlong row. The search now reads a copy of the top lines.

**Cost.** A table whose first rows have the column's name as a cell is refused too.

**Test.** `crates/cli/tests/client/misreading.rs`.
