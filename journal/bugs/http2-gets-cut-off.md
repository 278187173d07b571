# A burst of short gets ended connections of HTTP/2

- **Found by** an independent test of the client ports.
- **It showed** as about half of 36,000 gets of 15 KB cut off.
- **Cause:** Short replies were charged to the pool after they were made, and a full pool ended the connection.
- **Fix:** A stream keeps its room until its reply has left, and takes more for a short reply. With none, a read gets 503, and new streams are refused. Only a write's long reply that fits neither the room nor the pool still ends a connection.
- **Test:** `short_replies_past_the_ports_room_are_refused_and_end_no_connection`, in `crates/api/tests/http2`.
