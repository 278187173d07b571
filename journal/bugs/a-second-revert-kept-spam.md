# A second `revert` kept the spam that the first had put back

**Found by** an independent test of the operator's tools. After a run with too late a `--since`, or for the later of a vandal's two tokens, the next run reverted nothing and exited 0.

**Cause.** Only receipts of the same writer and an earlier start were read. Any other run's write passed for an honest edit.

**Fix.** A case remembers how it stood after each of the writer's states, by the hash of that value. A state that any receipt shows to be `revert`'s own, with such a value, takes the case back there.
With no receipt, as after `--dry-run | import` or an undo file, the key is named and left: an editor may have meant that value. Deletions, sets and counters are not named so, as they often come back to a state.

Noting the restored state in the receipt would be more direct, but do nothing for the receipts that exist, or where there is none.

**Cost.** About 100 bytes of memory for each distinct value that the writer wrote.

**Tests.** `test_revert_undoes_what_an_earlier_run_put_back` and `test_revert_names_a_value_of_the_writers_that_another_put_back`.
