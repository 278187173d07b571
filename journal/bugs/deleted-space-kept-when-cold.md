# Deleting cold records freed no space

- **Found by** an independent test of copies.
- **How it showed.** On overlayfs, deleting the 20,000 long records among 150,000 short ones left the store at 63 MB, for 4 MB of records.
- **Cause.** A flush read a dead row's true length only for a removal. With trails a delete is an overwrite by a grave, so a row that was not known to be in memory was guessed at its table's mean, and no merge came due.
- **Fix.** A flush reads the length of every row that it hides.
- **Test.** `long_rows_that_short_ones_replace_free_their_room_though_they_are_cold`.
- **Cost.** One read, in the background, for each replaced short row whose page has left memory since the write read it. Garbage that 0.4.0 missed stays uncounted until the next merge of all runs.
