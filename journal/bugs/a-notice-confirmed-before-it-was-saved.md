# A member confirmed a notice before it had saved it

**Found by** reading.

**Cause.** The digest in each datagram is the confirmation, and it was of the notices in memory. In a ring with no log, a power cut just then could leave a reported revocation with the entry node alone.

**Fix.** The digest changes once the save has ended. The notice is still in force, and pushed on, at once.

At first a failed save ended the wait too. Now it does so only where the log has the revocation, so that one full disk holds up no retirement.

**Cost.** In a ring with no log, an order exits 2 while most of its keepers can't save it.

**What stays.**
A revocation whose command failed, and that only absent nodes have, is still undone with its key. On its return it can't be told from a thief's, which `a_retirement_undoes_what_a_thief_signed_elsewhere` requires to be void.

**Tried.** Letting a retired key's revocations count kept that one, and let a thief shut out the whole ring: `a_retired_key_shuts_nobody_out` failed.
A copy beside the key was not built. A key is retired from another key's folder, and a copy would set off a failed order months later.
`known_issue_a_revocation_that_only_absent_nodes_have_*` shows what stays.

**Tests.** `a_member_confirms_no_notice_before_*` and `in_a_ring_with_no_log_a_member_*`, in crates/net/tests/transport/membership.rs.
