# A broken retry spoke for the first try

**Found by** a second reading of the Python client, and repeated through a proxy that loses one reply and cuts the next request's body.

**How it showed.** `increment` raised `RefusedError`, which says that nothing was written. The counter had risen.

**Cause.** The client took every 400 `bad_request` for a verdict on the write. A node also gives that to a body that broke off, before it has looked at the idempotency key.

**Fix.** A 400 settles a write only if no other copy can have been applied. Otherwise the client tries the other nodes, and then raises `OutcomeUnknownError`. The commands already exit 3.
To take `bad_request` off the final codes was rejected: a malformed request would then wait out its patience whenever one node is down.

**Test.** `test_a_later_try_that_breaks_off_does_not_speak_for_the_first`.
