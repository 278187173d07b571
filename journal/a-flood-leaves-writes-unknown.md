# A flood across an internet leaves writes unknown

- **Found by:** The [measurements of overload](../docs/internals/overload.md) of 0.2.0, in which up to 3.3% of writes ended so.
- **How it shows:** 16 nodes share one core on the emulated internet, and are offered 20,000 requests a second. Of the writes, 3% ended unknown on b0075f4, and 4% on a18be24 beside it.
  One run of ddfe47c on a more crowded machine gave 17%, and served 1,387 a second where it had served 2,478 before the flood. That did not repeat.
- **Cause:** Not traced. [Admission](admitting-by-deadline.md) narrows only once answers are slow, so writes that have begun may get none in time.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `test_a_flood_across_an_internet_leaves_no_write_unknown`, in tests/test_known_issues.py, is expected to fail. Four nodes on lines of 10 Mbit/s ended 186 to 814 of its 60,000 puts so, in six runs.
  On lines of 1 Gbit/s they ended none so, which points at the uplink's queue.
