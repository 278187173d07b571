# An edit shielded a vandal's members

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** An honest addition to a set came after a vandal's. `revert` said "0 in doubt" and exited 0, with the spam still there.

**Cause.** `revert` took any later state of another writer's for clean, which holds only for puts. That was so in 0.4.0 for edits that changed something, and the fix widened it to those that did not.

**Fix.** A set or a counter stays mixed until it holds again what it held before the vandal, or stops being one. `revert` names a mixed key and exits 4.

**Cost.** The feed can't tell a put of a number from an increment, so an honest put of a new number is named too.

**Undone.** A second independent test showed that counting an edit which changes nothing hid the vandal altogether, if it came before the follower's next poll. A removal from a set that the vandal had deleted kept the whole set deleted. Such an edit is no change again, as in 0.4.0.

So `revert` undid an honest edit that found its work done, until [a later fix](revert-undid-edits-that-found-their-work-done.md).

**Test.** `an_edit_keeps_the_writers_work_until_the_old_value_is_back`.
