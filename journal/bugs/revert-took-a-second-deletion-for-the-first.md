# `revert` undid another writer's delete

**Found by** independent tests of the feed, in two ways. Both exited 0.

**Causes.** A key's `revision` starts again once the ring has forgotten it, and `revert` told deletions apart by that alone. It also took revision 1 for a key's creation, and so deleted records whose values it had. And a delete of a deleted key was no change at all.

**Fix.** A state includes its tick and time. Revision 1 is a creation only where the archive has nothing earlier. A delete that finds its work done is a change, if another writer made the last one. The same for a set's edit [was undone](an-edit-shielded-a-vandals-members.md).

**Not chosen.** Failing `if_absent_since` on any later note: `revert` passes the cursor's tick, which is past that note.

**Left.** A delete of a key that is already forgotten is still no change, so `revert` [leaves such keys](revert-undid-a-delete-of-a-forgotten-key.md).

**Tests.** `a_forgotten_keys_next_life_is_told_from_its_last`, `only_another_writers_second_delete_is_a_change`. Neither has been run without the fix.
