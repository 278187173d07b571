# A client with no token took the ports' memory

- **Found by** an independent test of the client ports.
- **It showed** as refusals of nearly all large requests, beside one connection that asked for `/openapi.json` 863 times and opened no window.
- **Cause:** Each reply was charged to the pool whole, though all share their bytes.
- **Fix:** Files are not charged. A connection that has shown no token has 16 streams, and none of the shared room.
- **Test:** `a_client_with_no_token_gets_few_streams_and_none_of_the_pool`, in `crates/api/tests/http2`.
