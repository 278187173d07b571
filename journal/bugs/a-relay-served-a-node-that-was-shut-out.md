# A relay served a node that was shut out

**Found by** reading.

**Cause.** An envelope is checked by the ring's secret, which such a node still has.

**First fix.** A relay drops a datagram that names a sender which it has met, and which is shut out. A changed program got past that by changing the name.

**Second fix.** After a shut-out or a retirement, a relay forwards only for an address from which a member has sent it something sealed. It keeps a stranger's envelope and asks, with messages that every release answers.
The rule waits until the ring requires 0.4.1, which a new ring does not.

**Cost.** One or two round trips when a caller first uses a relay. A node that tunnels can't use a pair of relays that have never talked, if the second's table lacks the address that it sees for the first.
With the rule forced on, `relays-die` passed 3 runs of 4 on an overloaded machine, against 2 of 3 without, and three cases behind real NATs held.

**What stays.** One who can forge a member's address passes for it.

**Tests.** `a_relay_forwards_nothing_in_the_name_*`, `a_node_that_is_shut_out_spends_*` and `after_a_shut_out_a_relay_keeps_*`, in crates/net/src/transport/tests.rs.
