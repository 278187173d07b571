# An export with no manifest lost its middle unnoticed

**Found by** a reading of the stated limits, and shown by an independent test of the operator's tools. `import` exited 0 for a missing piece of `split`, for joined parts that lacked the first or the second, and for a changed byte.

**Cause.** [The marks](../decisions/an-export-has-a-mark-at-each-end.md) were only counted.

**Fix.** The closing mark spells a sum of the lines and the part's number, in spaces and tabs. Older exports get a test of the longest gap between neighbouring IDs, with the same odds of a false alarm as the test of their end.

| option | why not |
| --- | --- |
| A hash of the bytes, as the manifest has | Sorted lines and CRLF line ends pass today, and hold the same records. A sum of each line's hash also adds up from chunks that are made in parallel. |
| A count beside it | The sum shows all that it would. |
| One sum for all input | An export that is joined to plain records, or to an older export, would fail. So each closing mark is first tried against the lines since its opening. |
| The digits inside the last line's braces, where 0.5.0 would skip them | `--key-field` would store them in that record's value. |
| Missing parts by the gap between IDs alone | `cat part-*` gives 1, 10, 11, 2, which is in no order. |

An independent test of this fix joined parts 1, 2, 2 and 4, which passed: a repeated part was taken for one with no sum. Sums are now counted apart, and the parts must cover the ring, whatever their sizes.

**Cost.** 129 bytes an export, and a hash of each line. An export that is edited on its way needs `--ignore-manifest`. Release 0.5.0 takes the new mark for a cut, if it has no manifest.
An export that 0.5.0 began and this release finishes has the old mark.

**What is left.** Nothing can be added to an older export. A part with no records has no bytes, so a missing part goes unnamed where the others have under 21 lines each.

**Tests.** `an_export_with_no_manifest_is_named_whichever_line_is_lost_or_changed` and `joined_parts_are_named_if_one_is_missing_in_whatever_order_they_come`. Four tests that spelt the old mark out now trim it.
