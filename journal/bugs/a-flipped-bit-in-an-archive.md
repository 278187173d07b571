# A flipped bit in an archive passed for the value, and a blank line shut the archive

**Found by** an independent test of the operator's tools, which read the first in the code and met the second.

**How it showed.** With one bit of a value changed, `history` showed a value that nobody wrote and exited 0, and `revert` put it back. Damage that broke a line's JSON had both refuse the whole archive.
So did a line that was filled with spaces, as `erase` advises. A flipped bit in a key also hid that line's value from `erase`.

**Cause.** Lines had no checksum, and a reader's only answer to a bad one was to stop. `cursor.json` and `reverted.jsonl` had none either, so a flipped digit could move the archive's end.

**Fix.** Each of these objects [ends with a `sum`](../decisions/archive-lines-carry-their-sums.md). `history` and `revert` name a line that fails it, take it for a missed state, and exit 4.
`erase` writes a new sum for a line that had one, and never for a damaged line. It now goes by a sound line's parsed key, so spaces before that line don't hide it.

**Tests.** `no_flipped_bit_changes_a_line_unnoticed_or_costs_another` flips every bit of a file and of the cursor in turn.
`test_a_damaged_line_is_named_and_costs_only_itself` fails on the earlier build in all four forms, and `an_erasure_leaves_sound_lines_sound_beside_one_that_is_filled_with_spaces` covers `erase`.
In one run, 0.4.1, 0.5.0 and this build took turns to follow into one folder, the last two erased from it, and all three read it whole.

**Cost.** 17 bytes a line. `erase` exits 2 for a flipped bit in another key's value, until that line is mended or blanked, as nothing shows that the key is the sound part.

**What is left.** Lines of earlier releases have no sum, and can't be given a true one. Nothing shows a whole line that was removed or moved by hand.
A damaged `reread` line is lost like any other, so `revert` does not doubt the keys of its span one by one. Its writes are still conditional, and it exits 4.
