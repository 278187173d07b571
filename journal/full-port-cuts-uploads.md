# A full port closes uploads before idle connections

**Found by** an independent test of the clients. With `--max-clients` connections open, an upload on a new connection that takes over a second is closed when another client arrives, while idle connections stay.

**Cause,** from reading the code. A connection counts as never served until its whole body has been read, and those are closed first.

**Not fixed.** No fix was tried.

**Test.** `test_a_full_port_closes_an_idle_connection_before_an_upload` in `tests/test_known_issues.py`, which is expected to fail.
