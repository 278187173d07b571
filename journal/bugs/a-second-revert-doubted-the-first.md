# A second `revert` doubted what the first had undone

**Found by** reading [an earlier fix](revert-cleared-its-doubts-too-soon.md). No release had it.

**How it showed.** It named each counter that the first had put back, and exited 4.

**Cause.** The feed shows that put just as it does an increment on top of the vandal's work.

**Fix.** `revert` notes in the archive's `reverted.jsonl` which state each of its writes replaced, if the write applied and the key was in no doubt. The state after that one is clean.

**Not chosen.** Marking puts in the trail changes every record's format. Trusting the old value was the earlier bug.

**Cost.** A line for each key. With a folder that can't be written, or after a kill, the second run doubts as before.

**Test.** `test_a_second_revert_doubts_nothing_that_the_first_has_undone`.

An independent test of this fix found [a third run that doubted the first](a-third-revert-doubted-the-first.md), and [a lost write that was trusted](revert-trusted-a-lost-revert.md).
