# `import --no-header` refused an empty first value

**Found by** an independent test of the fix for padded titles.

**How it showed.** `a,` above `b,2` gave exit 2.

**Cause.** A spreadsheet pads a title to just that.

**Fix.** In a table of two columns the row is stored, and reported as a possible title, as a row of totals is. Wider tables still need `--delimiter`.

**Test.** `a_first_value_may_be_empty`.
