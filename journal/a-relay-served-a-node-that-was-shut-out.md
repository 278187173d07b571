# A relay served a node that was shut out

**Found by** reading.

**Cause.** An envelope is checked by the ring's secret, which such a node still has.

**Fix, in part.** A relay drops a datagram that names a sender which it has met, and which is shut out.

**What stays.** The name is not authenticated to the relay, so a changed program gets past that check by changing it. A MAC under the pair's key would need each caller to meet each relay first, and
the relay must still serve earlier releases, which send none.

**Tests.** `a_relay_forwards_nothing_in_the_name_*` and `known_issue_a_node_that_is_shut_out_spends_*`, in crates/net/src/transport/tests.rs.
