# A `#` in a header ended a connection of HTTP/2

- **Found by** an independent test of the client ports.
- **It showed** as 400 for a fragment, at the second use of `Idempotency-Key: /books/OL1M#2`.
- **Cause:** Every name in the dynamic table was taken for `:path`.
- **Fix:** One bit for each entry says whether it is. Indexes count from the newest entry, so evictions need no following.
- **Test:** `a_hash_under_a_name_from_the_table_is_a_fragment_only_in_a_path`, in `crates/api/tests/http2`.
