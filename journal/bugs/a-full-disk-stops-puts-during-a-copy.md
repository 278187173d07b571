# A full disk stops puts during a copy

- **Found by:** An independent test of the core, on real processes.
- **How it shows:** At R = 2, one member passed 95% of `--max-disk` while two other nodes were empty. For the 45 s of the copy, puts waited 9.6 s and got 503 `unavailable`. So they did at R = 1, and at R = 3 when a disk filled during a repair, or two filled at once.
- **Cause:** The owner holds puts while any seat is spent, on the ground that such a seat goes in one step. But a roster must keep a majority that has every record, so in these cases the spent member stays until a newcomer has been copied to.
- **Tried:** The owner took puts once the other seats were a quorum. In the simulator all 20 were served, and the spent member stored all 20. A long copy would use up its reserve, and gets and deletes would then fail too. It was undone.
- **Fix:** While a member is being copied to, and those with room are a quorum, the owner takes puts and sends the spent members neither those nor sweeps (`spared_seats`, in claim/room.rs).
  It sends them a put that has had no quorum after three tries. To the rules this is lost messages, which the model already explores. Rosters of one or two have no quorum without the spent member, and still wait.
- **Cost:** Until the copy ends, such a put is on a bare quorum.
- **Test:** `puts_go_on_without_a_spent_member_that_keeps_its_seat_until_a_copy_ends`, in crates/sim/tests/room.rs. It also checks that the spent members store none of them.
