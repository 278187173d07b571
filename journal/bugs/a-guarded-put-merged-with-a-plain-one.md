# A guarded put merged with a plain one

**Found by** an independent test of the change that added `if_unwritten_since` (b8041c60). No release had it.

**How it showed.** Two puts of one key in a batch, one with only that condition, got one answer. The plain put was dropped with 412, or the outdated one got 204.

**Cause.** The new condition lies beside the list of conditions, so that 0.4.0 can skip it. The port took an empty list for a plain put.

**Fix.** `Write::is_conditional`, for the port and the entry node. The hashes that tell a reused idempotency key still leave it out, so that they match 0.4.0's.

**Test.** `a_put_that_needs_its_key_unwritten_merges_with_none`.
