# An earlier release's undo file revived later deletes

**Found by** reading.

**How it showed.** A record that was put and deleted after the diff came back, with exit 0.

**Cause.** Those files have `if_absent`, which holds again after any delete.

**Fix.** `import` takes such a line as it takes one from [a ring with no feed](undo-in-a-ring-with-no-feed.md): it names the missing key and exits 4.

**Cost.** Those files bring deleted records back only with `--if-absent`.

**Test.** `an_earlier_releases_undo_file_brings_records_back_only_if_told_to`.
