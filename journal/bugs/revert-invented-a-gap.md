# `revert` invented a gap

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** A vandal deleted counters and set them 32 s later. The archive had every state, and `revert` left them all as in doubt.

**Cause.** A forgotten key's next life can reach the next revision by chance. That fix supposed that any deletion over 30 s old might be forgotten.

**Fix.** Every page of the feed says up to when deletions may be forgotten, and `revert` doubts only those. `history` asks no node, so it still notes a possible gap.

**Cost.** Nine bytes in each page.

**Test.** `only_a_deletion_that_may_be_forgotten_makes_a_gap`.
