# Bases were replaced though changes built on them

**Found by** an independent test of backups, in three ways: the base was named through a link; 16 nightly exports started together; the changes were still being exported. A trial on a full disk showed a fourth: the mark failed, with only a note.

**Cause.** The link's folder was marked in place of the file's. The marks were one list, rewritten with no lock. Unfinished changes have no manifest, and so were not found.

**Fix.** Each folder of changes has a mark of its own, in the base's real folder. A mark that fails stops the export, unless the folder is read-only to it. A marked folder that can't be read keeps the base.
An export of changes holds a shared lock on its base, which a replacement must get past. Since not every file system has locks, it also checks at its end that its chain is in place.
A folder that is missing counts as deleted: it can't be told from a disk that is not mounted.

**Cost.** The commands of 0.2.0 don't see the new marks.

**Test.** `crates/cli/tests/client/kept_backups.rs`.
