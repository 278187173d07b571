# A resumed import undid an edit with a key's later line

**Found by** an independent test of backups. An import was stopped, 100 of its records were deleted, and the same command brought them back from their second lines, with exit 0.

**Cause.** The run saw that the key differed from its first line, and sent the second all the same, whose note replaced the first's.

**Fix.** A key that differs from a line is held, and its later lines are only compared. It is let go when the ring has a line that an earlier run sent, since the difference was then the import's own work.
That covers lines in doubt too. Their condition dates from the start of the run that was killed, and so passed for a key that was deleted before that.

The rule as it was first proposed was not enough, in three ways:

| what | now |
| --- | --- |
| A stored line that waited behind its key's first gave way to an unsent one, so the last stored line was never compared. | It gives way only to a line that is surely stored. |
| An unsent line that gave way counted as done at once. After a stop, the ring seemed to have lost it, and the key would be held with no edit. | It is done when its successor is. |
| A set of keys in memory has no bound: a ring that was emptied differs in every key. | The set is a row of hash tables in `TMPDIR`, of 32 to 130 bytes a key. A Bloom filter would hold keys that nobody touched. |

**Cost.** After a kill, a key that is named for a line in doubt also goes without its later lines, which used to overwrite it. Under `--collect` those are all its later members. `--restart` stores them, as before.
A checkpoint of 0.5.0 may count a line that gave way as done, and its key is then named and left.

**What can't be told.** An edit that gives a key just the value of a held line looks, to a third run, like the import's own write.

**Tests.** `a_later_line_undoes_no_edit_of_a_key_that_an_earlier_one_stored`, and the two after it in `crates/cli/tests/client/later_edits.rs`.
