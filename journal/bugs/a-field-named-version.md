# A JSON field named `version` was dropped

**Found by** a reading of the code, and an independent test.

**Cause.** Listings carry a version, so any field of that name passed.

**Fix.** Only a version as the ring writes it passes. Any other makes the line bad.

**Test.** `only_a_version_of_the_ring_is_dropped`.
