# `SCAN` is refused beside an export

**Found by** an independent test of recorded loads. While an export of long values runs, some `SCAN`s get `-TRYAGAIN`, and pages of keys wait for seconds.

**Cause,** from reading the code. Every page waits for the owner's upload cap, however short it is, and whoever asks first gets the next turn.

**Not fixed.** No fix was tried.

**Test.** `test_scan_is_served_beside_an_export` in `tests/test_known_issues.py`, which is expected to fail.
