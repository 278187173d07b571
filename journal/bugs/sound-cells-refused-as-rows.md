# `import` refused sound cells that look like rows

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fix for stray quotes](rows-that-span-lines.md).

**How it shows.** In a sound `key,value` CSV, a row whose value is indented JSON of ten fields, or a poem of 14 lines that end in commas, is left out, with exit 4. No flag accepts it. Both earlier releases read it rightly.

**Cause.** With two columns, `rows_inside` in crates/client/src/input/table.rs counted any line with one comma as a row.

**Fix.** Valid CSV is stored as its quotes have it. [Rows that span lines](rows-that-span-lines.md) has the rule.

**Tests.** `a_sound_cell_of_many_lines_is_one_record` and `whatever_a_spreadsheet_saves_is_read_back`, in `crates/client/src/input/tests.rs`.
