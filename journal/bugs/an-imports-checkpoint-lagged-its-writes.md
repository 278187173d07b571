# An import's checkpoint lagged its writes

**Found by** reading [the fix that has every import outwait a killed one](a-resumed-pipe-is-undone-by-its-killed-run.md), and shown by a test on real processes behind a proxy.

**How it shows.** A record of 600 KB reached the proxy with a fence of 28.7 s, while the checkpoint told the next run to wait 15 s. After a kill at that moment, the write could land on top of the next run's.
The test compares those two times. It does not wait for the overwrite.

**Cause.** The checkpoint noted the longest fence once a second, after the write had gone. A save that was late, as on a slow disk, left ordinary writes uncovered too.

**Fix.** Each save allows the client to send writes whose fences end within the wait that it notes. Any other write is held until a save covers it.

**Not chosen.** Always noting `--timeout`, which bounds every fence. That doubles the wait after a kill, or worse, and does not cover a late save.

**Cost.** A batch that is much larger than any before it waits up to 1 s. The wait after a kill is 1 to 2 s longer.

**Test.** `an_imports_checkpoint_covers_a_large_write_before_it_is_sent`, in `crates/cli/tests/client/late_writes.rs`.
