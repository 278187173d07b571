# Bases were replaced though changes built on them

**Found by** an independent test of backups, in three ways: the base was named through a link; 16 nightly exports started together; the changes were still being exported. A trial on a full disk showed a fourth: the mark failed, with only a note.

**Cause.** The link's folder was marked in place of the file's. The marks were one list, rewritten with no lock. Unfinished changes have no manifest, and so were not found.

**Fix.** Each folder of changes has a mark of its own, in the base's real folder. A mark that fails stops the export. A marked folder that can't be read keeps the base.
An export of changes holds a shared lock on its base, which a replacement must get past. Since not every file system has locks, it also checks at its end that its chain is in place.

A second test found two holes. A missing folder counted as deleted, though its disk was only unmounted. A user who could not write the base's folder went on with a note, though another could replace the base.
A mark now names its base, and the folder of changes holds a token. Without the token that base is kept, so an empty mount point counts as away too. [Each disk has a token of its own](a-rotated-disk-answered-for-another.md).

**Cost.** The commands of 0.2.0 don't see the new marks. Their own list names no base, so a missing or empty folder on it keeps every export beside the list, until it is taken off.
They leave no token, so another disk with files in that folder still passes for theirs. Only keeping every such export for good would close that.
Who removes a whole folder of changes, or makes changes from a read-only base, needs `--allow-orphans`.

**Test.** `crates/cli/tests/client/kept_backups.rs`.
