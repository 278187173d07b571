# A backup disk answered for another at the same mount point

**Found by** an independent test of backups, on real processes with bind mounts, in 3 of 3 runs.

**How it showed.** Two disks take turns, and both have held changes. While the second was in, `export` replaced the base of the changes on the first, and exited 0.

**Cause.** The token that tells deleted changes from a disk that is away had one name, so any folder's answered for any mark.

**Fix.** A token's name is random, and a mark names it. Each disk gets a mark of its own.

**Cost.** A base with changes on two disks is kept until one mark is deleted or `--allow-orphans` is passed, even if the changes are gone. So is one whose folder of changes was removed and made again.

**Test.** `a_disk_does_not_answer_for_another_that_shares_its_mount_point`, in `crates/cli/tests/client/kept_backups.rs`.
