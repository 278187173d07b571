# A batch get of zero bytes is always refused

**Found by** an independent test of the clients. A batch get of about 15 MB or more of values that are mostly zero bytes or control characters gets 503 `overloaded` at every try. Ask for fewer keys.

**Cause,** from reading the code. The reply is capped by the length of its values. JSON writes each such byte as six, and the reply then passes the most memory that one request may hold.

**Not fixed.** No fix was tried.

**Test.** `test_a_batch_get_of_zero_bytes_is_served` in `tests/test_known_issues.py`, which is expected to fail.
