# `revert` missed a set that the archive never saw

**Found by** an independent test of the feed.

**How it showed.** Between two polls an editor made a set, a vandal removed two members, and the editor the last. `revert` said "0 in doubt" and exited 0.

**Cause.** A deletion counted as an edit only after an archived set.

**Fix.** It also does after two or more missed states, which are enough to make a set and edit it.

**Cost.** A plain key that is written twice and deleted between two polls is named too, with exit 4. The feed shows the same line for both.

**Test.** `a_deletion_may_have_emptied_a_set_that_the_archive_never_saw`.
