# Two erasures at once emptied a file of the archive

**Found by** an independent test of backups, which ran 4 or 16 `erase --archive` side by side. Within a few hundred erasures a file went to 0 bytes.

**Cause.** The test of whether the folder can be written dropped its lock at once, and made an empty file under the draft's name. Another command renamed that over the archive's file.

**Fix.** The test uses a file with no name, and so needs no lock. A draft is named after its file, is made only if it does not exist, and only under a lock on that file too, since copies of an archive may link to one file.
A command of 0.5.0 that runs beside it uses another name.

**Other locks.** Those of checkpoints, of an unfinished export, of a base and of the follower were read for the same mistake. Each is bound to a name for as long as it is needed. A checkpoint's went by the link and not by its target: see [links](links-were-taken-for-their-files.md).

**Test.** `erasures_side_by_side_each_take_their_own_value_and_no_other`.
