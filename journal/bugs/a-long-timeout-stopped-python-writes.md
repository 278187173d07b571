# A long timeout stopped the Python client's writes

**Found by** an independent test of the Python client, on real processes, with no fault.

**How it showed.** With `timeout=600`, the 16,386th put ended unknown, and so did those after it. With 300, busy counters were refused with `cannot_tell` after 90 s.

**Cause.** One for both: each fence lay `timeout` + 3 s ahead. A node keeps only 16,384 IDs with fences over a minute ahead. And the first try's age is given up to the fence's end, so the allowance for slewed clocks outgrew the minute for which a busy key's notes are kept.

**Fix.** The fence counts at most 12 s of the timeout, as no node begins a write later by default. The node's refusal now names this cause, where it blamed the key's owner. It stays a 504, as an ID that was not kept can't rule out another copy.

**Test.** `test_a_long_timeout_puts_no_fence_far_ahead`, for both clients.
