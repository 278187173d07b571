# A killed import undid the one that followed it

**Found by** a trial of the leads on backups, on real processes, and by accident: a paused node was woken early. An import was killed with a write in that node's socket.
Another, of a changed file, wrote the same key and exited 0. The key had the first one's value.

**Cause.** The second import knew of the doubt from the checkpoint. It waited that out before a key's second line and before its exit, but not before its first write. That is enough only if both have the same input.

**Fix.** An import that starts from nothing waits before it writes. It ends no later than before, unless it is long. [One that resumes has to wait too](a-resumed-pipe-is-undone-by-its-killed-run.md).

**Test.** `an_import_that_starts_over_is_not_undone_by_the_one_that_was_killed`, in `crates/cli/tests/client/late_writes.rs`.

## The other leads

| trial | result |
| --- | --- |
| Whole exports and changes, plain and `.zst`, with ten amounts of free room from none to twice the file | Each exited 2 and kept the old backup, or was whole. The next run ended well. |
| Import, bulk delete, export and changes in rings that mix this release with each 0.2.0, through nodes of both | Every chain restored exactly. |
| An export with three of five nodes dead, and changes after `recover` | The first exited 2. The changes restored what the ring then held. |
| An import killed beside a paused node with a `--deadline` of 10 to 40 s, which woke after the next import had ended | No write landed late, in 20 runs. |
