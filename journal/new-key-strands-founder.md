# A new authority key strands the founder

**Found by** an independent test of access control. A node with no working seed, such as the founder, can't rejoin if, while it was down, an authority key was added and every member that it knew was replaced by one invited with that key.

**Cause,** from reading the code. A node takes notices only from a peer that it has verified, or from a seed's welcome. It needs the notice that adds the key to verify those who greet it.

**Not fixed.** No fix was tried.

**Test.** `test_a_founder_rejoins_members_that_a_newer_key_invited` in `tests/test_known_issues.py`, which is expected to fail.
