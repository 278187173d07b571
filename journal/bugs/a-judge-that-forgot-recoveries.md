# The simulator demanded fresh idempotency keys just after a recovery

**Found by** the simulator, in seed 258 at `cdd74738`: "after a crush, a request failed with no fault under way (`CannotTell`)".

**Cause.** The crush played no part, and no note had been dropped. An operator recovered the key's range at 121 s, and the write came at 145 s.
A plain try says only that its first was sent within 30 s. That could have been before the recovery, and applied by the members that were lost. So the owner must refuse,
as the manual says and `a_recovered_range_takes_none_until_it_would_know_of_an_earlier_try` demands. The judge had no such exception.

**Fix.** The judge allows `cannot_tell` only if that key's range was recovered within the time that the try looks back, and 10 s for the clocks' rates.
That is 40 s for a plain client, and 10 s for one that says when it first tried. The protocol is unchanged.

**Again, in 0.5.0.** A client that said when it first tried was refused 25 s after a recovery, and 8 s after the crush had changed the range's orderer. An orderer passes on only dates that are 40 s old, so
its heir had none since the recovery. The manual allows that for 40 s, whatever the client says. For such a client the judge now allows 14 s from the recovery or from the last bid, within those 40 s. Since 0.5.1 that bid must be for the key's own range.
Passing younger dates on would need a new field, to gain half a minute after a recovery. Three failures of 0.4.1's seeds looked the same, and were not traced.

**Wrong guess.** That these seeds shared a cause with the refusals on real rings after load, joins and leaves. The seeds of earlier campaigns no longer replay, and were not traced.

**Weighed.** Taking keys sooner if the survivors had long been without a quorum. They can't know that the lost majority had stopped too.
