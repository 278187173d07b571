# A few hung reads stop puts of an owner's other keys

**Found by** an independent test of storage. If 16 reads hang on one node's disk, puts of its other keys that are not in memory end unknown (504) and are then refused (503), and `status` shows no problem.

**Cause,** from reading the code. The hung reads hold every thread that fetches, and only a slow sync counts as a stalled disk.

**Not fixed.** No fix was tried.

**Test.** None. It takes a file system whose reads hang on demand.
