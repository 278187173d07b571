# Old heartbeats passed for new ones

**Found by** the simulator, in seed 64000732 at 57367827. A former member kept its copy 18 s longer than it needed to, and the ring settled 0.5 s late.

**Cause.** A member dates a delayed beat by its orderer's clock, counted from the last beat. One that was older than the last counted as sent at the same moment.
That is under 4 s ago if such beats keep coming, and so each was taken for prompt.

**Fix.** A beat that is no newer than the last changes nothing.

**Test.** `beats_that_arrive_out_of_order_do_not_keep_a_silent_orderer_alive`.

**Cost.** None.
