# `import` refuses sound cells that look like rows

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to the commands, on real processes. It is new with [the fix for stray quotes](rows-that-span-lines.md).

**How it shows.** In a sound `key,value` CSV, a row whose value is indented JSON of ten fields, or a poem of 14 lines that end in commas, is left out, with exit 4. No flag accepts it. Both earlier releases read it rightly.

**Cause.** With two columns, `rows_inside` in crates/client/src/input/table.rs counts any line with one comma as a row.

**A fix must** let the user say that the quotes are sound. Doubled quotes inside a cell also show that a CSV writer made it.

**Test.** `test_a_sound_cell_of_many_lines_is_imported`, in tests/test_known_issues.py.
