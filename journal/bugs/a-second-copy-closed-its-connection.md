# The refusal of a second copy closed its connection unannounced

- **Found by:** An independent test of fences, in 60 of 60 tries in which the body followed the head.
- **How it showed:** After the 504 for a write's second copy, the client's next request on that connection broke.
- **Cause:** The port refused before it had read the body, so the server could not find the next request.
- **Fix:** The write is noted at its head, as before, and refused after its body. Refusals of a bad request or token still come before the body.
- **Test:** `a_second_copy_of_a_write_leaves_its_connection_open`, in crates/api/tests/deadlines.rs. It fails without the fix.
