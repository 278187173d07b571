# `revert` can't restore a state that the archive missed

**Found by** reading.

An honest put that a vandal replaces before the next poll is not restored. The ring keeps one value for each key, and the archive never got that one, so it is nowhere.
Keeping every value until each follower has it would let an absent follower fill the disks, and break the promise that a deleted value stops taking space.

Take two histories in which no follower runs: `archived`, `x`, `bad`, and `archived`, `y`, `bad`. They leave the same archive, and the same record but for its random IDs and its times. So no `revert` restores both.
Keeping a replaced value for a lap would help only a follower that is live, and only until its owner changes. That narrows the gap and leaves the bug, and was not built: pages, queues and cursors all hold one state for each key.

A set or a counter that the vandal edited twice between polls is left, as the missed edit may be another's. Its trail is the same either way.
A count of the last writer's run would tell those apart. That was not built: leaving the key loses nothing.

In both cases `revert` names the key and exits 4.

**Beside 0.4.0.** Where a node of that release orders a range, it keeps no era and skips `if_unwritten_since`. Its pages after a restore are those of a ring that was only off, and a repeated write changes nothing that it shows.
No newer node or command can tell, short of sending every page whole and refusing every undo file. Its gateways drop the era and refuse the field.
For followers through those, an orderer could fold the era into the history's name. That was not built: such a gateway joins no steps with different names, so above 1,024 ranges one power cut would spoil its cursors for good. Upgrading the node ends both.

**Tests.** `test_revert_names_a_key_whose_value_it_never_saw` holds the limit. Also `test_revert_undoes_a_vandal_and_no_other_edit`, `test_revert_keeps_a_member_that_another_writer_added`.
