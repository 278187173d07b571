# A read of a set ignored its conditions

- **Found by** an independent test of the client ports.
- **It showed** as pages of two versions of a set, despite `If-Match`.
- **Cause:** The handler read no header.
- **Fix:** It shares `Preconditions::bar_read` with plain gets. The guide now says to leave `after` out of the first request, as `after=` rightly skips an empty member.
- **Test:** `a_read_of_a_set_heeds_its_conditions`, in `crates/api/tests/http2`.
