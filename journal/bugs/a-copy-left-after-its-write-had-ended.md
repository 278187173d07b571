# A copy of a write left after the write had ended

**Found by** the simulator's check that no write is sent after its deadline, in a story of full lines, once a longer date had redrawn its seeds.

**Cause.** A write sent its open attempts again, and ended unknown in the same step, 0.1 s before its deadline. It withdrew its copies from the send budget, but that one was still in the outbox. It then waited for the line.
Its date had passed, so no orderer would have begun it.

**Fix.** A write that ends unknown takes its copies out of the outbox too. No other write pays for that.

**Test.** `no_copy_of_a_write_leaves_once_it_has_ended_unknown`.
