# A read-only node wrote after one edited bit

**Found by** an independent test of access control.

**How it showed.** With the mark cleared in `node.key`, the unchanged program started. It wrote the keys that it owned, and in a ring of 41 also
those of owners that had never seen its credential.

**Cause.** A node never checked its own credential, and owners take the peer table's word for a sender that shows none.

**Fix.** A node checks its credential's signatures at every start.

**What stays.** An owner still takes the table's word. So the edit works on a node of 0.2.0, as a changed program does, until `require-version`
and `revoke` have removed it. Invited nodes are trusted not to lie.

**Cost.** Two signature checks at a start.

**Test.** `a_read_only_node_whose_mark_was_cleared_does_not_start`, in crates/cli/tests/node/invitations.rs.
For what stays, `test_a_read_only_node_of_0_2_0_*` in tests/test_known_issues.py runs that release.
