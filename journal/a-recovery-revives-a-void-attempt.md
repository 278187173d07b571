# A recovery can bring back an attempt that was void

**Found by** the simulator, and shown on real processes by an independent test of recovery. It is open.

**How it showed.** An owner was cut off just as it stored a put. The put was shown void, sent to the next owner, and acknowledged under a new version. The other
members died, and the range was recovered from the first owner. The key had the put's value under a version that no client was given.

**Cause.** An owner stores each attempt at once, and a recovery keeps the newest state that its survivors have.

**Why no fix is sound.** Take one world in which the owner's `Accept` was lost, and another in which a member got it, and only the member's reply to the owner was lost.
In the second the entry node counts a quorum of receipts, and acknowledges the write. The owner's disk is the same in both, and it is all that the recovery has.
To drop the attempt in the first is to drop, in the second, an acknowledged write from a node that answers. That is worse, and far more common, as an owner
does not record which of its writes were chosen. The proof that an attempt was void lives on the members that died.

The same path can apply a conditional write that was void, and then failed its condition at the next owner. `recover --intact` does neither: it reads a majority.

**Test.** `known_issue_a_recovery_brings_back_an_attempt_that_was_void`, in crates/sim/tests/long_shots/orders.rs.
