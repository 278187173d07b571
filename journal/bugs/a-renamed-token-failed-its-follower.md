# Renaming a token failed its follower

- **Found by** an independent test of the clients, which saw it once.
- **It showed** as 503 `overdue` for a follower that had waited past `--deadline`.
- **Cause:** A read whose permit has changed is made again, and that reused its first deadline.
- **Fix:** A follower's second read has a deadline of its own.
- **Test:** `a_follower_whose_token_is_renamed_after_a_long_wait_reads_again`, in `crates/api/tests/guards`.
- **Cost:** its `wait` begins again too.
