# `revert` can't restore a state that the archive missed

**Found by** reading. A second reader found [a partial fix](what-tests-of-the-fixes-left-open.md) that the argument below does not rule out.

An honest put that a vandal replaces before the next poll is not restored. The ring keeps one value for each key, and the archive never got that one, so it is nowhere.
Keeping every value until each follower has it would let an absent follower fill the disks, and break the promise that a deleted value stops taking space.

A set or a counter that the vandal edited twice between polls is left, as the missed edit may be another's. Its trail is the same either way.
A count of the last writer's run would tell those apart. That was not built: leaving the key loses nothing.

In both cases `revert` names the key and exits 4.

**Tests.** `test_revert_undoes_a_vandal_and_no_other_edit`, `test_revert_keeps_a_member_that_another_writer_added`.
