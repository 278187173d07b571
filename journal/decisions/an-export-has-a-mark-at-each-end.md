# An export has a mark at each end

Since 0.5.1 the last mark [has a sum](../bugs/an-export-lost-its-middle.md), and [parts with no name may have no pause](../bugs/verify-passed-two-backups.md).

**Problem.** A copy with no manifest that was cut between lines was byte for byte a smaller ring's export. Going by its keys' IDs missed a loss of under about 20 lines, and every later part.
[The earlier attempt](../bugs/backups-that-pass-for-whole.md) kept the bytes as they were, and so had no fix.

| option | why not |
| --- | --- |
| A first and a last line, with a count and a hash | Every reader that takes a line for a record breaks, and `wc -l` is wrong. |
| Refuse all input in ID order that has no manifest | It refuses every piped export, and the old backups. |
| A line of spaces at each end | A JSON parser on each line fails. |
| One space at each end | An indented file that a person wrote would pass for a cut export. |
| A mark inside the first line's braces | It survives a cut after one byte, but a reader that trims its lines no longer gets the old ones. |
| A mark on every line | Every filtered export would be doubted. |
| Marks only at the ring's two ends, so that joined parts keep the whole's bytes | A later part that is cut passes. |

**Chosen.** A tab, a space and a tab before the first record and after the last, in each part. Readers only count them, so joined parts and sorted lines pass.
The test of IDs stays, for older exports and for joined parts that lack the last.

Chunks are compressed apart and in parallel, and nobody knows which has the last record. Holding the last chunk back would stop a sparse export's checkpoint for hours.
So every chunk is compressed without its last `}` and line end, which follow as a stream of their own: about 22 bytes a chunk. Standard output already held those back, and now shares the code.
An interrupted export of an earlier release has no opening mark, and starts over.

**No bytes at all.** An empty ring's export stays empty: any mark would be a line that is no record. At first an empty file exited 4, and an empty pipe 0, since filters often give none.
A second reading broke both halves. `curl -f URL | ringkeep import` restored nothing with exit 0, as did `import < FILE` and the gzip of a killed export. And the guide's `diff --undo > undo.jsonl` and `import undo.jsonl` exited 4 when there was nothing to undo.

| option | why not |
| --- | --- |
| All empty input exits 4 | It breaks that recipe, and `export \| import` of an empty prefix. |
| White space in place of no lines | A JSON parser on each line fails, and so does `test -s`. |
| An extended attribute | A pipe has none. |
| A note of the file's inode in the state folder | It is state to expire, and fails between two users. |

So all empty input exits 4, but a command that succeeds sets the nanoseconds of its pipe's or empty file's modification time to a constant, and `import` takes that for whole.
A write or a truncation takes it away, as does a filter, a plain copy or a file system with coarse times. Each of those errs toward exit 4.

**Cost.** The bytes differ from an older backup's, and joined parts' from the whole's. An export that is filtered, and keeps just one of its ends, needs `--ignore-manifest`. Lines lost from the middle show only by the manifest.

## Parts of two backups

Each part is a command of its own, often on its own machine, and a loop over parts looks just like two runs. So only the operator can say which belong together: `export --name`.
`verify` wants the same names for every part. With none, it says that they may be of several runs, and between which times their records were read. No export is a snapshot, so that is all that one run gives too.

Three ways to do without a name were weighed, and each raises false alarms for good after one failed night, or for a backup that takes most of a day:
a count of how often each file was replaced, a note of rounds in the machine's state folder, and the time of the file that each part replaced.
To refuse parts with no name would refuse every backup in parts so far.

A second reading failed to refute this. "Part 1, part 2, part 1 again" is both a second backup that stopped and the first one mended, by the same commands at the same times.

**Tests.** `an_export_with_no_manifest_is_named_wherever_it_is_cut` cuts at every byte. It and those after it are in `crates/cli/tests/client/misreading.rs`.
