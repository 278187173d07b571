# A full disk stops puts during a copy

- **Found by:** An independent test of the core, on real processes.
- **How it shows:** At R = 2, one member passed 95% of `--max-disk` while two other nodes were empty. For the 45 s of the copy, puts waited 9.6 s and got 503 `unavailable`. So they did at R = 1, and at R = 3 when a disk filled during a repair, or two filled at once.
- **Cause:** The owner holds puts while any seat is spent, on the ground that such a seat goes in one step. But a roster must keep a majority that has every record, so in these cases the spent member stays until a newcomer has been copied to.
- **Tried:** The owner took puts once the other seats were a quorum. In the simulator all 20 were served, and the spent member stored all 20. A long copy would use up its reserve, and gets and deletes would then fail too. It was undone.
- **Weighed, not tried:** Sending that member no puts is a new rule for writes and sweeps, which needs the model first, and is no help at R = 1. Answering `no_room` at once would fail the puts that now outwait a short copy.
- **Fix:** None. The bug is open.
- **Test:** `known_issue_a_full_disk_stops_puts_during_a_copy`, in crates/sim/tests/known_issues.rs, is expected to fail.
