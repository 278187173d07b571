# A withdrawn token finished its upload

**Found by** an independent test of access. A client sent a request's head and held its body back. Ten seconds after its token was removed, the body came and deleted 1,000 records.

**Cause.** The token was judged once, before the body was read.

**Fix.** It is judged again just before the request is begun, at the cost of a second comparison. A request that had been taken whole before the removal runs to its deadline.

**Test.** `a_token_that_is_withdrawn_during_an_upload_writes_nothing` in `crates/api/tests/ports.rs`.
