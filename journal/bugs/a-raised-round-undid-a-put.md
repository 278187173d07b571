# A raised round undid a put

**Found by** an independent test of altered disks, in the simulator.

A member was off and missed a put. Its promise and floor were given a later round, and no record was touched. The power failed just after the put, so a sound member lacked it too.
The new orderer took the old value: the laggard seconded its bytes, and the edited stamp made them the newest.

**The mend.** A stamp needs a second as much as bytes do. Only the lower stamp of two that hold a state can put it ahead of another. A reply that lacks such a second is left out while the rest are a quorum, which is as safe as to lose it.
That now holds for fresh members too, but for the orderer's own copy, since one rule serves against [a changed program](../../docs/security.md) as well.

**With three copies** all three are needed after a power cut, so nothing can be left out. But two hold the put under one ballot, and the third shows an ancestor of it. The orderer then takes the put.
The same replies can be true: an old disk forgets a promise, and takes a write from the former orderer. That write was never acknowledged, and may land as any of unknown outcome, so the same choice is right there.

**What it costs.** Where a key's newest state is lone in the first quorum of replies, its fetch waits for the other members, for two tries at most. Members that are known to be silent are not waited for.
