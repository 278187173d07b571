# A stale cache beat a newer member

**Found by** an independent test of [the mend for undated caches](keep-served-no-undated-cache.md), in a ring that was upgraded from 0.5.0. No release had the fault.

**How it showed.** One member went off, every key was written again, and a second went off. The first returned, was retired, and cached its old values. After the range was lost, `recover --doubtful keep` served those, though the second answered with the new.

**Cause.** An undated row replaced any value from before its node's fence. But a fence tells when a node was retired, so the stalest member has the latest. The exhaustive test always put the fence just after the row.

**Fix.** A listing gives each record's tick, which rises with each change of its key. An undated row replaces a value only if its tick is the later, and is known to be older if it is the earlier.
Letting the dated value always win would have brought the earlier bug back: the two histories differ only in the records. That is still the rule beside a member of 0.5.0, which tells no ticks. The key is then in doubt, and the cached value is set aside.

**Test.** The exhaustive test in `rules/recovery/caches.rs` now gives each cache no fence, a prompt one or a late one. It asks again that no cache beats a later delete, and that `keep` serves the latest value, whatever the fences. Only beside a member that tells no tick does it allow what it did.

**Cost.** Up to 9 bytes more for each key that a recovery lists, in a field that 0.5.0 skips.
