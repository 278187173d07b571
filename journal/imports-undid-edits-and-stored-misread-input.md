# Imports undid edits, and stored misread input

**Found by** independent tests of the bulk commands. **Tests** are in `later_edits.rs`, `misreading.rs` and `pipes.rs` of `crates/cli/tests/client`.

| cause | fix |
| --- | --- |
| A resumed import wrote its lines in doubt blind. | It stores them only if the key has been missing since the import began. |
| Two runs shared a checkpoint, and an unprinted summary lost it. | The second run is refused, and a rerun undoes nothing. |
| An undo file's `if_absent` held again after a later delete. | It has `if_absent_since`. |
| A compressed file's checksum came after its records were stored. | It is tested first. Tar archives are refused. |
| A title passed for the header, and empty columns were stored. | Rival headers are refused, and such columns left out. |
| Half a piped line replaced a value. | It is stored only under a missing key. |
| `delete --prefix` ignored the flags for files. | It refuses them. |
| `--collect` borrowed the rules of puts. | A refused key is a bad line, and missing members are named. |

**A failed attempt.** The search for a rival header first followed quotes to their end, so one overlong row refused the whole file. An older test caught it. The search now reads a copy of the top lines.

A mend of two ways in which `export` replaces a backup is in 39240a0a, not yet applied.
