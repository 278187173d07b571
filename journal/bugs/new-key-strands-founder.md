# A new authority key stranded the founder

**Found by** an independent test of access control, on real processes.

**How it showed.** While the founder was down, an authority key was added, and every member that it knew was replaced by one invited with that key. It never rejoined.

**Cause.** A node took notices only from a peer that it had verified, or from a seed's welcome. It needed the notice that adds the key to verify those who called it.

**Fix.** A member's hello carries the notices that lead from the founder's key to its own, and a seed takes them before it judges the caller. A node that gets a datagram with the ring's MAC
and a credential that it can't verify greets the sender, at most once in 10 s, and the welcome brings the notices. That covers the two sides of a cut. Notices verify themselves, so neither trusts the caller.

**Cost.** One optional field in a hello, which 0.2.0 skips.

**Tests.** The two named `learns_of_a_newer_key`, in crates/net/tests/transport/membership.rs.
