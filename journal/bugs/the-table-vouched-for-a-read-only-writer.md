# The table vouched for a read-only writer

**Found by** an independent test of access control, with an [edited key](read-only-mark-cleared.md). That fix left the cause.

**How it showed.** A member that left its credential out was known by its place in the table, and owners took it for one that may write.

**Fix.** The transport holds a write until it has checked the sender's credential, and asks for that. This covers a plain write, the cover of a long value, and a write that a go-between is to pass on.
Every release answers the question. This one sends its credential with its first write to each peer, and so is not asked.

**Not chosen.** Dropping such writes would cost earlier releases a timeout for each new owner. Credentials for all traffic would also charge gets.

**Cost.** About 220 bytes and a signature check, for each pair that writes. A member of an earlier release waits one more round trip for its first write to each owner.

**What it left.** A changed program could [pose as a go-between](a-read-only-go-between-made-up-writes.md).

**Test.** `a_write_waits_for_its_senders_credential_and_a_get_does_not`, in crates/net/src/transport/tests.rs.
