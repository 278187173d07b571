# A batch get of zero bytes was always refused

**Found by** an independent test of the clients, on real processes.

**How it showed.** A batch get of 300 values of 64 KiB of zeros got 503 `overloaded` at every try.

**Cause.** The reply was capped by the length of its values. JSON writes each such byte as six, and the reply then passed the most memory that one request may hold.

**Fix.** A value whose escapes make it longer than base64 counts for that much more. The items past the cap get `reply_full`, as ever. To send such text as base64 would have changed the documented form.

**Test.** `a_batch_get_of_zero_bytes_is_served_until_its_reply_is_full`, in crates/api/tests/room.rs.
