# A later part with no manifest passes for whole when it is cut

**Found by** reading. Open.

**How it shows.** The first 50 lines of `export --part 2/2` import with exit 0.

**Cause.** Only input that begins with the ring [is judged](backups-that-pass-for-whole.md).

**Attempts.** Judging every input in ID order was built, and called sound files cut. Two narrower rules fail on paper:

| rule | why not |
| --- | --- |
| A part must end at some k/N. | Part 2/2, cut in the middle, is byte for byte the whole part 3/4. Nearly any end fits some N. |
| Judge input that begins at a simple fraction. | So do the pieces that `split` makes of a whole export, and they end anywhere. |

A part that is written with `--out` has a manifest, which shows any cut.

**Test.** `known_issue_a_later_part_with_no_manifest_passes_for_whole_when_cut`.
