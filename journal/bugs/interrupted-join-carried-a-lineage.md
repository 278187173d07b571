# An interrupted join carried one ring's lineage into another

**Found by** an independent test of access control.

**How it showed.** A node was stopped while it joined one ring, and later started with another's invitation. A running ring never heard it.
A ring that was being founded took its lineage, dropped its first roster, and never took a write.

**Cause.** The boot that chooses an ID saves the lineage. A folder at the stage `joining` was not checked against the invitation's ring.

**Fix.** Once it has booted, such a folder is checked like any other, and refused by name. Emptying it instead was considered, but a
`state.json` that is older than its store would then cost records.

**Cost.** None.

**Test.** `a_join_that_was_cut_short_goes_on_only_in_the_same_ring`, in crates/cli/tests/node/invitations.rs.
