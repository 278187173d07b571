# A put of HTTP/2 with a blank length was stored

- **Found by** an independent test of cut uploads.
- **It showed** as an empty value, from a put that ended at its headers.
- **Cause:** The library reads a blank `content-length` as 0, and the guard checked only that the header was there.
- **Fix:** A blank length gets 411, as a missing one does.
- **Test:** `a_blank_length_is_no_length`, in `crates/api/tests/http2`.
