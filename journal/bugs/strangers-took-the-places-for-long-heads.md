# Strangers could keep all 128 places for long heads

- **Found by** reading [the fix that made those places](long-heads-take-memory.md).
- **It showed** as 431 for every head over 16 KiB, while 128 clients with no token left theirs unfinished.
- **Cause:** A place went to whoever came first, for up to a minute.
- **Fix:** A newcomer takes the place of the head that has been arriving for longest.
- **Test:** `long_heads_that_never_end_keep_no_other_out`, in `crates/api/tests/guards`.
- **Left:** a long head is still refused if 128 others begin, and stay unfinished, while it arrives.
