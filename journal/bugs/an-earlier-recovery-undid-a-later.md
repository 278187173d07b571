# An earlier recovery undid a later one

**Found by** an independent test of recovery.

**How it showed.** A ring of nine was recovered from four nodes, and later from four others. The first four came back, and about 300 of 400 keys went back to old values.

**Cause.** A recovery's epoch was the old one plus a random leap, and the higher epoch wins. Two recoveries from one ancestor were ordered by chance.

**Fix.** The order carries the least epoch: 2^32 times the seconds since 2026 by the operator's clock, or 2^32 above every epoch that the walk saw, if that is more.

**What stays.** Two recoveries that share no node have only the operator in common. If that clock is set back between them, and no node that answers the second
has heard of the first, the earlier wins. The other's nodes then set their records aside.

**Cost.** Epochs pass 2^53, which matters to programs that read JSON numbers as doubles.

**Test.** `of_two_recoveries_that_share_no_node_the_later_wins`, in crates/sim/tests/long_shots/orders.rs.
