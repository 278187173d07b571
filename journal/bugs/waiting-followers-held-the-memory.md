# Waiting followers held all of the ports' memory

- **Found by** an independent test of the client ports.
- **It showed** as 503 for another token's gets of 100 KB, for minutes, after a read token had sent 26 padded requests for changes.
- **Cause:** A follower keeps its body for its whole wait, and a connection that waits for the ring is never closed to free memory.
- **Fix:** One whose body draws on the pool returns, with its cursor, once half of the pool is lent.
- **Not chosen:** dropping the body, which the guard needs to repeat the read. A low limit would refuse the long cursors of large rings.
- **Test:** `a_follower_with_a_long_body_waits_only_while_memory_is_plentiful`, in `crates/api/tests/guards`.
- **Not followed:** by reading, a follower on a connection of HTTP/2 lets that connection's stalled uploads keep their memory for their full 30 s.
