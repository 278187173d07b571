# `revert` revived keys past a reread

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** Records were deleted and forgotten while `follow` was off. A vandal later created those keys, and `revert` put the withdrawn values back.

**Cause.** That fix stopped taking revision 1 for a creation wherever the archive had an earlier state, as the vandal may have made the forgotten deletion too.

**Fix.** If the reread says that nothing was forgotten after `--since`, the deletion was not the vandal's, and revision 1 is a creation.

**Test.** `a_key_that_was_gone_before_the_writer_came_is_its_creation`.
