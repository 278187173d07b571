# A third `revert` doubted the first

**How it showed.** After a counter had been spoilt and reverted twice, another run blamed the first run's write on another writer, left the key and exited 4.

**Cause.** Only each key's latest note in `reverted.jsonl` was read. Reading the code showed a second way: any reread of the key's span voided its note, even one from long before the writer came.

**Fix.** All of a key's notes are read. A voided note counts again once the state that it names is seen to follow the reread's own, as it was then written after any restore.

**Tests.** `a_third_revert_doubts_neither_of_the_others`, in `feed/cases.rs` and on a real ring, and `a_reread_before_the_writer_came_casts_no_doubt_on_a_run`.
