# In a small ring, a lost TCP forward is taken for both

- **Found by:** The [work on addresses](../decisions/addresses.md) for 0.2.0.
- **How it shows:** A node behind a NAT loses only its TCP forward. It is told to forward UDP and TCP, and goes through [relays](../decisions/relays.md) until it has. Before those, it handed its ranges over. The advice mends it.
- **Cause:** Some NATs let in any port of an address that was called, so a peer's knock proves nothing of UDP. Only a stranger's datagram does (`hears_strangers`, in crates/net/src/transport/knock.rs), and a small ring has no strangers.
- **Fix:** None was built, and the bug is open. Two were weighed. To take a closed port for open would leave a member with no relays, which is worse than the bug.
  - A second knock, at a spare port that has called the knocker, would show whether the NAT filters by port. But a host's firewall that opens only the peer port stops it too, and a lax NAT with no forward then passes for open.
  - If the knocker sees the node at a rewritten port, a knock at the announced one proves a forward. That is sound, but needs a new message, and does nothing for routers that keep ports.
- **Test:** The last step behind the router in crates/net/tests/nat.sh, which fails once the bug is gone.
