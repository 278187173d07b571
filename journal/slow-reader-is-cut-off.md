# A slow reader is cut off

**Found by** an independent test of the clients. A Redis client with megabytes of replies waiting, which reads them steadily at 20 KB a second, is cut off after 30 s.

**Cause,** from reading the code. The limit is on one blocked write, and Linux wakes the writer only once a third of the socket's buffer is free.

**Not fixed.** No fix was tried.

**Test.** `test_a_client_that_reads_slowly_gets_every_reply` in `tests/test_known_issues.py`, which is expected to fail.
