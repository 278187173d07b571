# An owner whose clock all but stopped began a late write

**Found by** a reading of the limits, and shown in the simulator. The owner's clock ran at 1% of its rate. A put that the network had held for 11 s undid a newer one.

**Cause.** The owner's polls were as slow as its clock. The votes for the newer put had postmarks from its future, but those only asked for a poll.

**Fix.** A node keeps the latest such postmark. A write that is late by it waits for a poll of the fellows that begins after the write arrived.

**Not chosen.** To refuse that write would let one wild clock refuse them all. To doubt the clock would break the time beside one wild and one dead member.

**Test.** `an_owner_whose_clock_all_but_stops_*`, at 1%, 3% and 10%. It fails without the fix. An independent test on real processes lost 20 of 20 puts before it, and none in ten runs with it.

**Cost.** A round trip for writes at an owner that has heard a peer whose time is ahead by more than they have left.
In that test, puts through such an owner failed in 14 of 24 runs, mostly with 504, and in none of five before. Their rates differed, and the cause was not traced.
