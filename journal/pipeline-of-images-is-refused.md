# A pipeline of images is partly refused

**Found by** an independent test of the clients. A Redis pipeline of 200 values of 30 KB, on lines of 10 Mbit/s, may have a few refused, or left unknown, by an idle ring.

**Cause,** from reading the code. At first nothing counted the bytes of writes in flight, and over half ended unknown. The fix in long-values-waited-where-nobody-looked.md left 7 of 200 refused in a rerun, and the test has also seen a write end unknown. What remains was not traced.

**Not fixed.** No further fix was tried.

**Test.** `test_a_pipeline_of_images_is_slowed_and_not_refused` in `tests/test_known_issues.py`, which is expected to fail.
