# A retirement waited only 5 s for notices to spread

**Found by** a run of 30 nodes, where that took 3.1 s. A large ring might always have needed `--now`, which can undo revocations.

**Fix.** It waits two minutes, and says so. With `--now` it still waits 5 s.

**Test.** `a_retirement_waits_for_a_notice_that_is_slow_to_spread`, in crates/cli/tests/node/orders.rs.
