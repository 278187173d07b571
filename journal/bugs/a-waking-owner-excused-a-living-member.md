# A waking owner excused a living member

**Found by** the simulator, in seed 20270110032757 on b0075f4.

**How it showed.** Of three members one was cut off, the owner was then paused for 17 s, and the third lost its disk. All came back, and the range refused requests until `recover`.

**Cause.** On waking, the owner took its own pause for the first member's silence, and excused it before it had heard anyone. That member took the seal, and so completed its quorum.
The next roster had [an excused seat and a blank one](emptied-beside-excused.md).

**Fix.** An owner has a round of heartbeats answered before it excuses a seat, as it does before it seats a newcomer. That changes when a seal is drawn, and no rule.

**Cost.** A seat is excused one round trip later.

**Test.** `an_owner_that_wakes_excuses_no_living_member_*` in crates/sim/tests/dead_members.rs.
