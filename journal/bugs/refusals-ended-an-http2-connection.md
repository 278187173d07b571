# About 10,000 early refusals ended an HTTP/2 connection

- **Found by** an independent test of the clients, with Node's `http2`.
- **It showed** as `GOAWAY too_many_data_frames`, and 500 requests with no answer.
- **Cause:** The library charges short `DATA` frames to a budget, and never refunds those of a stream that has been refused.
- **Fix:** That budget is off. The library gets one read at a time, and its frames are taken up or dropped before the next.
- **Test:** `the_short_bodies_of_refused_puts_end_no_connection`, in `crates/api/tests/http2`.
