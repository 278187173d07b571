# A node whose port had opened was called only through its old relays

**Found by** the simulator: seed 31005680 at d35f627d.

**How it showed.** One of three nodes stayed off the ring, though it was given a live seed's true address. All three had restarted, so no range had a quorum.

**Cause.** Its newest record of that seed was from a spell with a closed port. Every datagram went to the relays that the record named, which had moved or let their tenant go.
The node had moved too, so nobody could bring it a newer record.

**Fix.** An open node's ping of a silent hidden peer also goes directly. The answer brings the new record.

**Cost.** One more datagram for each such ping.

**Test.** `an_open_node_also_pings_a_silent_hidden_peer_directly`. The seed tells another story since, and was not rerun.

**Left out.** A hidden caller sends no such ping, as each would take a place in its router's table.
