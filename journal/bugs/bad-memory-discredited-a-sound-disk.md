# Bad memory discredited a sound disk

**Found by** the simulator. No release has it.

**How it showed.** Of three members, one missed two increments and another was wiped. The third had once found an altered record in its cache, and so was named.
A recovery took that name for evidence against its disk, and put the counter in doubt. With `--doubtful keep` the laggard's value won, and the acknowledged one was set aside.

**Fix.** [The doubt](../decisions/a-recovery-doubts-a-discredited-disk.md) is against writes that an edit has made up, with every hash. Memory that flips makes none. A node now notes whether all that it has found was in memory, and such a node is named but not discredited.

**Test.** `a_recovery_takes_a_put_that_only_a_member_with_bad_memory_has`.
