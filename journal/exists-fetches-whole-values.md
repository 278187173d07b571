# `EXISTS` fetches whole values

**Found by** an independent test of the clients. `EXISTS` of many long values (100 of 500 KB, on lines of 10 Mbit/s) gets `-TRYAGAIN` at every try, since it fetches them all. Ask for fewer keys.

**Cause,** from reading the code. `EXISTS`, `STRLEN` and `TYPE` are plain gets whose value is dropped at the port, and the keys of a command share one deadline.

**Not fixed.** No fix was tried.

**Test.** `test_exists_answers_for_long_values` in `tests/test_known_issues.py`, which is expected to fail.
