# One bad bit on one of three nodes stopped every put

**Found by** an independent test of storage faults, on real processes.

**How it showed.** The salvaged store and `store.damaged` together filled `--max-disk`. The node was never seated again, so the damaged store was never deleted.

**Cause and fix.** The damaged store counted against the cap. It no longer does.

**Cost.** The folder can pass the cap by the size of its damaged stores. A disk that really has no room still waits for a person.

**Test.** `a_damaged_store_does_not_count_against_the_cap` (node).
