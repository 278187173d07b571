# Notices are sent as a whole list

**Found by** an independent test of access control. Idle traffic grows with every revocation. With 1,000 notices the seed of 20 nodes sends 80 KB/s, and one more notice costs each node 500 KB.

**Cause,** from reading the code. Every welcome carries the whole list, and news is pushed as the whole list too.

**Not fixed.** No fix was tried.

**Test.** `test_one_more_notice_does_not_cost_the_whole_list` in `tests/test_known_issues.py`, which is expected to fail.
