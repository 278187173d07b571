# Valid files were doubted, and odd keys were not

**Found by** an independent test with public catalogs.

| how it showed | cause | fix |
| --- | --- | --- |
| A valid catalog of 75,327 rows exited 4, and no flag accepted it. | Each line of one title happened to have a row's commas, as [two stray quotes](rows-that-span-lines.md) would. | That is no doubt once the file shows a program that quotes: another cell of the row, or a sound row above, needed its quotes. |
| The larger a file, the surer some guess was to fire. | None could be overruled. | `--trust-rows` turns off all five, and each of their messages names it. |
| Keys such as `="9780000000017"` were stored with no word. | The odd keys were a fixed list. | Formulas, and quotes round one word with a figure, are reported. They are not unwrapped: cells stay as typed, and a changed rule would split an earlier import's keys from a later one's. |
| Binary MARC was refused as a table with no header. | | Its leader is recognised, as are XML and the mnemonic form. The conversions with `yaz-marcdump` were run on binary MARC and MARCXML. |

Never to doubt valid CSV would let two stray quotes swallow rows with exit 0. In TSV the rows above are no evidence, as few programs quote it.

**A trap.** An import's checkpoint holds its options as text, so a new option would have made an import that 0.4.1 had begun start over, and overwrite later edits. The option is left out of that text unless it is given.

**Tests.** The last four of `crates/client/src/input/tests.rs`, and `a_key_in_a_spreadsheets_wrapper_*`.
