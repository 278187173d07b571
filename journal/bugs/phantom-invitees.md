# An invitation's users included some that never existed

**Found by** an independent test of access control, on real processes.

**How it showed.** For 30 minutes after a node joined, `revoke invitation` also listed a "gateway or former node" for it, which looked like a stranger's use of the file.

**Cause.** A joiner chooses its ID as a gateway, under a key that it then throws away. The nodes that met that key listed it.

**Fix.** The joiner tells each node that it called, twice, that it is done with the key. A key that is heard again is listed again, so one in use can't hide.

**Again.** If both datagrams were lost, or the joiner was killed, the key was listed as before. Now the joiner's boot, which opens each of its sessions, marks that run from the start. Any other run under the key is listed.
The farewell stays for earlier releases.

**Cost.** One new control message, which 0.2.0 skips.

**Tests.** `revoking_an_invitation_names_only_those_who_joined` in crates/cli/tests/node/invitations.rs, and `a_key_that_was_thrown_away` in crates/net/tests/transport/membership.rs and emulation.rs.
