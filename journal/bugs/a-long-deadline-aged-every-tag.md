# A long deadline made every tag look old

**Found by** an independent test of writes with `--deadline 3m`. A counter that was written every 6 s refused fresh idempotency keys for 12 to 18 s at a time.

**Cause.** A tag says how long before its expiry the first try was sent. The owner takes off the time that is surely left, which is 72% of it after two allowances for clocks' rates. So a new try seemed 80 s old.

**Fix.** The entry node gives a tagged attempt only 15 s, or twice what the write has waited, and shortens the tag by the rest on its own clock. An attempt that expires is followed by another, as always. Owners of 0.4.0 need no change.

**Cost.** A client's `Ringkeep-First-Try` is by its own clock, so the allowance now covers the node's time to begin too. Such a try looks back 1.5 s further at the default deadline.

**Test.** `a_quiet_key_takes_them_under_the_longest_deadline`.
