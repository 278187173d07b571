# A fast clock forgot idempotency keys

**Found by** a reading of the limits, and then shown in the simulator. With one member's clock at ten times its rate, an increment that was tried again after 20 s was applied twice.
A first story, with round trips of 160 ms, did not show it.

**Cause.** An owner aged its closed ticks by its own clock alone. It took young notes for old, and dropped them.

**Fix.** When the ring clock steps back, those ages go back with it.

**Test.** `a_clock_at_ten_times_its_rate_forgets_no_idempotency_key`.

**Cost.** After such a step, notes and graves are kept longer, by up to its length.

**What is left.** A fast clock that no other hosts outvote, as a lone node's.
