# A killed export of a part never resumed

**Found by** an independent test of the operator's tools.

**How it showed.** `export --part 1/2 --out F` was killed as it replaced last night's F. Every later run exited 2, and called the part narrower than F.

**Cause.** The old manifest goes before the files are renamed, and a file with none is taken for a whole export.

**Fix.** A copy stays as `F.manifest.leaving` until the new one is in place. With no manifest, F is judged by that or by `F.manifest.partial`, whichever has its checksum.

**Cost.** One more small file to sync. Until the next run, `verify` still says that the manifest is missing.

**Test.** `a_part_that_a_crash_left_with_no_manifest_is_replaced_by_the_same_part_alone`.
