# An undo file undoes a write that its writer repeats

**Found by** reading, and shown on real nodes.

**How it shows.** A key is deleted, or a member removed. `diff --undo` makes a file. The same write is made again, under the same name, or both under none. Importing the file brings the key or the member back.

**Cause.** A write that finds its work done is a change only [after another writer's](revert-undid-edits-that-found-their-work-done.md). Otherwise the version and the tick stay, and an undo line's condition has nothing else to go by.

**Attempts,** on paper. None within the commands works:

| idea | why not |
| --- | --- |
| `import` asks the feed. | The write is not in it. |
| Leave out lines that bring a key or a member back. | That is what an undo file is for. |
| `diff --undo` repeats each write under its own name, so that the next one follows another writer's. | It would write with a reader's token, do nothing without names, and hide a vandal from `revert`. |

**Fix.** The trace was there already: every write leaves a note in its key's trail, and a dropped note raises the trail's floor.
An undo line for a missing key or a set now has `if_unwritten_since`, which the orderer compares with those.

**Not chosen.** Counting each such write as a change. A repeated addition would change a set's ETag, against the docs, and a vandal who deleted twice would leave a gap that stops `revert`.

**Cost.** A write whose condition failed counts too, once its note is gone. So may an idle write just before the diff, where a large ring's cursor is rounded. A new undo file mends both.
The command of 0.4.0 calls such a line bad. Its gateways refuse the field, so `import` sends the batch again without it, and its orderers skip it: those keep the bug.

**Tests.** `test_an_undo_file_spares_a_write_that_its_writer_repeats`, `a_write_that_finds_its_work_done_counts_as_written_even_once_its_note_is_gone`.
