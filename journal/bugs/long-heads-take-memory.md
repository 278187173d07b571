# Unfinished heads were outside the memory limits

- **Found by** an independent test of the client ports.
- **It showed** as 1,089 MiB for 8,000 heads of 63 KB, with no token.
- **Cause:** Nothing counted a head until it was whole.
- **Fix:** Heads over 16 KiB share 128 places (`http/heads.rs`). A lease on the pool would have let strangers crowd out clients with tokens.
- **Test:** `only_so_many_long_heads_are_held_unfinished`, in `crates/api/tests/guards`.
- **Cost:** strangers can take those places, and have other long heads refused.
- **Not looked into:** whether the libraries keep their grown buffers after a long head has ended. The heads of an HTTP/2 connection that has shown a token are not counted.
