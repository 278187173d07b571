# Tombstones stopped a takeover

**Found by** an independent test of quorums, on real processes. An owner restarted just after 280,000 deletes, and its range never settled.

**Cause.** A new owner divides a span by its count of records until it can be listed. The listing also had every tombstone, and passed the longest packet.

**Fix.** A full member lists no tombstones: every release already takes a key that such a member leaves out for absent. A hollow member must list those that it has accepted,
so it adds them to its count once they are more than a bucket, and owners of any release divide further.

**Test.** `no_listing_for_a_new_owner_grows_with_the_tombstones` in `crates/sim/tests/bare_quorums.rs`.
