# `revert` undid a delete of a forgotten key

**Found by** reading.

**How it showed.** A vandal deleted a key, the ring forgot it, and an editor deleted it too. `revert` brought it back with exit 0.

**Cause.** A delete of a key with no grave is no change. `revert` took the feed's silence for proof, and dated the absence by its cursor.

**Fix.** It dates the absence by the vandal's deletion, which the ring honours only while it remembers that. A key that was forgotten in the middle of the vandal's run is left too.

**Not chosen.** Feeding every delete of a missing key [was tried](an-idle-delete-made-revert-revive-a-key.md).

**Cost.** After three days, or a minute beside a full disk, deleted keys are named and left. `revert --dry-run | ringkeep import --if-absent` brings them back.

**Tests.** `test_revert_undoes_no_delete_of_a_forgotten_key`, `a_key_that_was_forgotten_within_the_writers_run_may_have_been_deleted_again`.
