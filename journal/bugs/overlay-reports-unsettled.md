# On overlayfs a ring at rest was reported as unsettled

**Found by** an independent test of storage, on real processes.

**How it showed.** 90 s after the last put, `ringkeep check` exited 4. Asking again at once cleared it.

**Cause.** A range whose summary is not in memory counts as moving. The fetch that this started was dropped before the node looked again.

**Fix.** The cut that the summary needs is [made when its fetch ends](overlay-never-settles.md), and stays. The node looks every 10 s, so only a check just after a range's first writes can find it cold.

**Weighed and left.** Calling a range with a cold summary settled would have `check` compare rough digests, and could delete a damaged store too early.

**Test.** `a_summary_that_was_cold_is_ready_later_though_its_bucket_never_fits_in_memory` (core).
