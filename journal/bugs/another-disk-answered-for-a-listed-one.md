# Another disk answered for one that 0.2.0 had listed

**Found by** reading the fixes for backup disks, and shown on real processes, with changes that a18be24 made.

**How it showed.** The disk with those changes was away, and another with some file in that folder was in its place. `export` replaced their base, and exited 0.

**Cause.** That release lists only the folder's path. Any file in the folder was taken to show that the disk was there.

**Fix.** While the list names a folder, no export beside the list is replaced without `--allow-orphans`.

**Not chosen.** Asking that the folder hold changes to one of these exports fails with two disks that take turns. Sparing the exports that are newer than the list fails too, as 0.2.0 writes it only when a folder is new to it.

**Cost.** Exports that no changes build on are kept too, until the list is deleted. An emptied folder had that effect already. It can't be narrowed, because the list is the same whichever export was the base. New names are not held up.

**Test.** `another_disk_does_not_answer_for_one_that_a_release_listed`, in `crates/cli/tests/client/kept_backups.rs`.

**A bug of this fix,** from an independent test of it. The list also refused a nightly `export --manifest s.manifest > s`, after the shell had emptied `s`, and no flag let it through. The list alone now stops only `--out`. The same test shows it.
