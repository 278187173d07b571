# A cloned backup disk answered for its original

**Found by** reading [the fix for rotated disks](a-rotated-disk-answered-for-another.md), and shown on real processes.

**How it showed.** A disk of changes was cloned, and the original then took another night's. With the clone mounted and its older changes deleted, `export` replaced that night's base, and exited 0.

**Cause.** The token that names a disk was made once, and so was copied with it.

**Fix.** Each export of changes makes a new token, has the disk's mark name it, and removes the old one. A clone that takes changes too gets a mark of its own.

**Cost.** Each such export writes to its base's folder, so one whose base has become read-only needs `--allow-orphans`.

**What no command can see.** A clone that is as new as the original is that disk, as it is after a move to a larger one. Changes that are deleted from it count as deleted.

**Test.** `an_earlier_clone_of_a_disk_does_not_answer_for_it`, in `crates/cli/tests/client/kept_backups.rs`.
