# Two queues of a busy gateway were too loosely bounded

- **Found by** reading the code.
- **It showed** as 4.2 MB in one read of the socket, of which 64 may wait. A lane's queue of replies was not seen to grow on real nodes.
- **Cause:** A reader's turn was counted in datagrams, which on loopback have up to 64 KB. Replies for a lane whose thread was held up had no limit.
- **Fix:** A turn ends with the batch that takes it past 256 KiB. Past 65,536 waiting replies, a lane's are dropped like lost packets.
- **Tests:** `a_gateways_reader_takes_few_long_datagrams_in_one_turn` in `crates/net/tests/transport/delivery.rs`, which needs root to show the fault, and `only_so_many_replies_wait_for_a_lane_that_is_away` in `crates/core/src/node/lanes`.
