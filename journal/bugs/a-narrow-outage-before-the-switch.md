# A large ring that did not require 0.4.0 hid narrow outages

- **Found by** reading [the fix for other rings](a-narrow-outage-stayed-green.md).
- **It showed** as a green page for two minutes, in a scripted ring of 60.
- **Cause:** Survivors post nothing while the ring may have an earlier release, which would show the post to its clients.
- **Fix:** In such a ring each sweep asks 32 nodes at random for their status.
- **Test:** `a_narrow_outage_is_noticed_in_a_large_ring_that_takes_no_posts`, in `crates/api/src/check/tests.rs`.
- **Cost:** 32 statuses every 8 s while someone looks. With one survivor, the mean wait is a second for every four nodes.
- **A range with no survivor** is shown through its neighbours, which then have no quorum either. `test_every_node_of_a_large_ring_shows_a_narrow_outage` now has that case, on 40 real nodes with three copies. A ring with one copy has no such neighbour.
