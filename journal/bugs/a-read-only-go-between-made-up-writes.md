# A read-only member could write by posing as a go-between

**Found by** reading [an earlier fix](the-table-vouched-for-a-read-only-writer.md). It showed with datagrams made by hand.

**Cause.** An owner took any go-between's word for who had sent a write. And a gateway's reading threads skipped the check of credentials, so a gateway would vouch for a member that hid its own.

**Fix.** The sender endorses each write that goes round, with its credential and a MAC for the owner. A read-only go-between is believed only with that. A gateway's readers check as a member does.
The endorsement follows the encoded message, where earlier releases pass it on unread, so no switch is needed.

**Cost.** 208 bytes for each write that goes round a broken path. Such a write from 0.3.0 or 0.4.0 [was dropped](an-older-writer-had-no-way-round.md) if its go-between was read-only.

**What stays.** Members are trusted in replication, so a changed program can still lie in votes and copies.

**Tests.** `a_read_only_member_that_lies_*` and `a_gateways_reader_hands_over_no_write_*`, in crates/net/src/transport/tests.rs, and crates/net/tests/transport/go_betweens.rs.
