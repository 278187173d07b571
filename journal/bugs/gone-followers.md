# Followers that had gone kept their places

- **Found by** independent tests of the ports and of the feed.
- **It showed** as 503 for new followers, up to five minutes after 256 had closed.
- **Cause:** Nothing told the wait that its client had gone.
- **Fix:** The wait ends with the lap in which its socket is closed, and at once if its stream is reset.
- **Test:** `a_follower_that_has_closed_waits_no_longer` and `a_follower_that_resets_its_stream_waits_no_longer`, in `crates/api/tests`.
- **Cost:** a follower that closes only for sending gets an empty reply early.
