# `invite` read the authority key up to three times

**Found by** reading the code. A copy of the key that others can read got its warning three times, and a key that was replaced meanwhile could sign with another's terms.

**Cause.** The terms, and the question for the lineage, each loaded the file anew. **Fix.** They are given the key.

**Test.** `using_an_authority_key_that_others_can_read_gets_a_warning`, in crates/cli/tests/node/folders.rs.
