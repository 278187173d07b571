# A side of a cut gained time, and then missed its pause

**Found by** reading, and shown in the simulator. Two hosts were cut off for 200 s with clocks 8% fast, and then paused for 15 s with a put in hand. The cut healed, the two times agreed, and the put began late.

**Cause.** Both sides keep one timeline, so nothing marked the put's date as of another time.

**Fix.** The entry node knows that it was cut off. A write loses the time for which that node had not listed most of the key's members when the write arrived.
A table forgets an absence after an hour, or when it is emptied. It keeps the earliest one's time, for any node that then seems new.
The smaller side of a large ring keeps its table, so there a write to an owner that had been silent loses 2/13 of the cut's age.

**Not chosen.** A side could rename its time. That would void the whole side's writes as a cut begins and as it heals, even to ranges that it can serve.

**What went wrong.** The first version charged nothing while the key's members were unknown, and a write went to an owner that the table had guessed. It now waits for the route.

**Tests.** The five in `crates/sim/tests/ring_clock/` with `gained_time` in their names. It was [model-checked and narrowed later](two-rules-refuse-writes-as-a-cut-heals.md).

**Cost.** A write that arrives while most of its members have been away for seconds has that much less time, so after a long outage it is refused even if they return at once.
So is the first write to a stranger on the smaller side of a large ring, from a minute into a cut.

**Left, by reading.** Nodes that the table never listed: [mended later](strangers-hid-a-cut.md). A capped table does not see distant members go. The seconds before a cut is noticed are not counted.
