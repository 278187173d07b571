# A member confirmed a notice before it had saved it

**Found by** reading.

**Cause.** The digest in each datagram is the confirmation, and it was of the notices in memory. In a ring with no log, a power cut just then could leave a reported revocation with the entry node alone.

**Fix.** The digest changes once the save has ended. The notice is still in force, and pushed on, at once.

**What stays.** A save that fails ends the wait too, or one full disk would hold up every retirement. The node keeps trying.
A revocation whose command failed, and that only absent nodes have, is still undone with its key. On its return it can't be told from a thief's, which `a_retirement_undoes_what_a_thief_signed_elsewhere` requires to be void.

**Test.** `a_member_confirms_no_notice_before_it_has_gone_to_its_disk`, in crates/net/tests/transport/membership.rs.
