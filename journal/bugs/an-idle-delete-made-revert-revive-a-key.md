# An idle delete made `revert` revive a key

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** An editor deleted records, and a bot deleted them again before the follower polled. `revert` of the bot brought them back. It also left new sets that a bot had made by `DEL` and `SADD`.

**Cause.** That fix made another writer's delete of a missing key a change. It hid the editor's delete from the feed, and made a key's creation its second revision.

**Fix.** `revert` leaves and names a key whose deletion follows a gap, as that may have found it gone. A delete of a key with no known change is no change.

**Not chosen.** Keeping the idle delete out of `revision`: the feed would show no gap, and `revert` would revive the key unnamed.

**Cost.** A key that a vandal both wrote and deleted within one poll is named, and no longer restored.

**Test.** `a_deletion_after_a_gap_may_have_found_the_key_gone`, `a_delete_of_a_key_that_never_was_is_no_change`.
