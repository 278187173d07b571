# An edited invitation shrank a range to one copy

**Found by** an independent test of access control.

**How it showed.** A volunteer changed `replicas` from 3 to 1 in an invitation, and renewed its checksum. The unchanged program joined, and
as an owner told the other members to drop their copies. Its death then lost 342 of 1,000 records.

**Cause.** The authority signs an invitation's ring, key and expiry, but not its count, which went unchecked into `node.key`.

**Fix.** `init` signs the count as the notice that `raise-replicas` already had, so every release understands it, and every welcome carries it.
A node keeps at least that many, whatever its files say. For rings that are already founded, `raise-replicas` with the present count now signs
it too. Also, a welcome gives the seed's count, and a newcomer whose own differs is refused. That covers an edit upward, and rings with no notice.

**Wrong turns.** Signing the count into the grant would void every invitation that is already issued. Simply taking the seed's count would
let one edited `node.key` spread to all who join through it. So the two must agree.

**What stays.** In a ring with no signed count, a seed of 0.2.0 admits an edited invitation. A member that raises the count in its own `node.key`
keeps more copies of its own range, and `check` reports it.

**Cost.** One notice, of about 130 bytes, in every welcome. The welcome has a new field, which older nodes skip.

**Test.** `an_edited_count_of_copies_changes_nothing_or_is_refused`, in crates/cli/tests/node/invitations.rs.
