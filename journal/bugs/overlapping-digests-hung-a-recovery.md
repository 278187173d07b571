# Overlapping digests hung a recovery

**Found by** an independent test of repeated damage.

**How it showed.** A lone node was damaged and recovered seven times, and then lost a table. `recover` used most of a core until it timed out, and the range stayed down.

**Cause.** A party listed a span's keys only if at most four unmatched digests reached into it, and the agent divided any other span. Digests of different times have different bounds, and overlap.
Once a salvage read earlier stores too, five could cover one stretch. No division sheds those, so it went on towards each single ID.
The long searches were the first guess. They are bounded, and were not changed.

**Fix.** Digests that cover the whole span don't count against the four.

**Test.** `a_span_under_many_overlapping_digests_is_listed_after_few_divisions`. The real case hangs only in some runs (3 of 5), so the fix was tried on the very folders that had hung. All three were recovered.

**Cost.** A listing has one more entry for each such digest.
