# Bounds that had no recorded run

These were [leads](leads-that-were-not-followed.md). The tests are in crates/net, and run in one process.

| lead | test |
| --- | --- |
| A join beside 16,384 notices. It held on loopback, but [not on a slow line](../bugs/a-long-welcome-outlasted-its-hello.md). | `a_ring_with_as_many_notices_as_it_can_hold_admits_a_node` |
| Datagrams that await a proof, and unfinished fragments | `a_flood_that_is_never_proved_or_finished_holds_bounded_memory` |
| Pieces, connections and queues | `rubbish_pieces_hold_bounded_memory`, `silent_connections_make_way_for_a_member` and `queues_to_a_silent_peer_are_bounded`, which are older |

The PCP nonce is [no longer fixed](../bugs/every-node-had-one-pcp-nonce.md).
