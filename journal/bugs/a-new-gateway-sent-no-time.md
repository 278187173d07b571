# A new gateway's postmarks had no time

> Superseded by [Silence clears no node that has lost time](../decisions/silence-clears-no-lost-time.md).

**Found by** an independent test of [postmarks](three-ways-past-a-postmark.md), on real processes.

**How it showed.** A gateway that had just started got old values from a reverted member and a laggard, though the owner was in that member's reach.

**Cause.** A node put no time in its postmarks until it had learned the ring's, and gets don't wait for that.

**Fix.** Until then a packet with a get tells its own time, which runs from its wall clock. A postmark only raises a doubt, so a wrong one costs a round trip, or 1 s beside a dead fellow.

**Not chosen.** To hold gets until the time is known would refuse them wherever it can't be learned. To inquire at every postmark with no time would cost that second at each start of a gateway.

**A miss.** At first every postmark did. Seed 118 then failed, as a ring [behind relays](a-crush-behind-relays.md) stayed overloaded. The narrower rule changes fewer draws, and does not mend that.
The seed had also failed once just after relayed requests got postmarks. Whether their bytes make it likelier was not measured.

**Test.** `an_entry_node_that_has_yet_to_learn_the_rings_time_*` in `long_shots/reverted_members.rs`.

**What is left.** The new node's wall clock may be behind the ring's time by as much as the member has lost. The second way above would close that.
Batches of gets and listings go to an owner, and still tell no time until it is learned.
