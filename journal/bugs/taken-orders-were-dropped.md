# A recovery's agent took orders, and carried out only one

**Found by** a campaign of the simulator: seeds 20270107835676, 20270107843588 and 20270107860145, on 7877d7b, all at two copies.

**How it showed.** Two rounds of `recover` left ranges with no quorum. The agent had answered that it took each order.

**Cause.** A lost range that reaches over several nodes' places gets an order for each stretch. The agent had one `Doubt` for all of it, which holds one order, and ignored the rest.
Each roll call so mended one stretch. The operator repeats an order only while its plan is the one that was agreed, and in these runs the repeats stopped within seconds. Why each plan had changed was not traced.

**Fix.** An order splits the doubts at its ends, so each has a roll call of its own, and all run at once. No message or format changes.

**Test.** `orders_for_several_parts_of_one_range_are_all_carried_out`, in crates/sim/tests/lost_disks.rs.
