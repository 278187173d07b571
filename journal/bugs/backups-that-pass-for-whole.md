# Backups that passed for whole

> Superseded by [An export has a mark at each end](../decisions/an-export-has-a-mark-at-each-end.md).

**Found by** reading.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| What a failed export had printed was imported with exit 0. | It ended between lines. | The last line's `}` is held back until more follows, or the export is complete. | A reader gets each chunk's last line late. |
| So was a copy with no manifest that was cut between lines. | Nothing marks the end. | Keys' IDs are even and in order, so `import` sees that they end early, and exits 4. That works on earlier releases' exports too. | One whole export in 10^9 is named. So is a first part with no manifest. |
| Piped changes applied whatever the ring held. | A pipe names no base, and only files were refused for that. | The first record decides, for both. | Scripts that pipe changes, or begin with a deletion, need `--ignore-base`. |
| `verify` took parts of different nights. | Each part is a command of its own. | A pause of over eight hours between parts is a problem. | A slower backup needs `--ignore-times`. Backups that are closer than that are not told apart. |

**A false alarm.** An independent test of the fix had whole files of `set-aside` called cut, as they are one range in ID order. So were later parts, and the pieces that `split` makes.
Now only input that begins with the ring is judged, and `set-aside` prints its first record last. `no_whole_export_is_taken_for_a_cut_one` has such a span.

**What can't be mended.** A copy with no manifest that loses under about 20 lines, or keeps only a few, is byte for byte a likely export of a smaller ring.
Only a mark in the export could tell the two apart. Two kinds were tried, by a script, on a real export and the commands of 0.4.0:

| mark | `import` | `diff` | a JSON parser on each line | `cmp` with the earlier backup |
| --- | --- | --- | --- | --- |
| A line of spaces at each end | passes | fails | fails | fails |
| A space before the first record and after the last | passes | passes | passes | fails |

Any mark fails the last, and the guide promises that a restored ring gives its backup again, byte for byte. A mark at a part's end also breaks the promise that parts, joined, are the whole.
So no fix keeps those two promises. The second mark would work for new whole exports if the first were given up. That was not chosen: it gains only for a copy with no manifest that is cut exactly between lines, near either end.

`an_export_that_is_cut_between_lines_is_a_smaller_rings_whole_export` shows the two inputs: it cuts an export, or a later part, restores that, and gets the same bytes as a whole export.
To exit 4 for the one is to exit 4 for the other, and so for sound pipes and for 0.4.0's exports.

**Tests.** `crates/cli/tests/client/misreading.rs`, from `an_export_with_no_manifest_that_is_cut_between_lines_is_named` on. Its `known_issue_*` shows what is left.
