# A resumed `--if-absent` called missing keys existing

**Found by** an independent test of the operator's tools.

**How it showed.** After a disk had been full, 9,790 keys were never stored, with exit 0.

**Cause.** `if_absent_since` also fails once the horizon has passed its tick, and each refusal was counted as an existing key.

**Fix.** Every refused line that has a condition of its own is read back. A missing key is named, and the exit code is 4.

**Test.** `a_missing_key_that_the_ring_cannot_vouch_for_is_not_said_to_exist`.
