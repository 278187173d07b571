# An undo file undoes a write that its writer repeats

**Found by** reading, and shown on real nodes. Open.

**How it shows.** A key is deleted, or a member removed. `diff --undo` makes a file. The same write is made again, under the same name, or both under none. Importing the file brings the key or the member back.

**Cause.** A write that finds its work done is a change only [after another writer's](revert-undid-edits-that-found-their-work-done.md). Otherwise the version and the tick stay, and an undo line's condition has nothing else to go by.

**Attempts,** on paper. None within the commands works:

| idea | why not |
| --- | --- |
| `import` asks the feed. | The write is not in it. |
| Leave out lines that bring a key or a member back. | That is what an undo file is for. |
| `diff --undo` repeats each write under its own name, so that the next one follows another writer's. | It would write with a reader's token, do nothing without names, and hide a vandal from `revert`. |

**Left to try.** The owner can count every such write as a change, in `rules/apply`. Each repeated addition would then change a set's ETag and send it to followers, and each repeated delete would renew a grave.

**Test.** `test_an_undo_file_spares_a_write_that_its_writer_repeats`, expected to fail.
