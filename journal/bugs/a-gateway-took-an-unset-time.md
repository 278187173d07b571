# A gateway took its time from a clock that was not set

**Found by** the simulator, in seed 604, as a sound member that began a new run.

**Cause.** A gateway's own time has no vote. In one poll its only answer came from a member that had just restarted, and still went by its wall clock. The gateway leapt 2.8 s to that time, under the ring's timeline.
Its next packet came from a member's future, and that member could not clear itself. A real gateway would also have taken the leap for a freeze of its own.

**Fix.** A clock that is set is not corrected by a poll in which no other is.

**Test.** `a_gateway_that_hears_only_an_unset_clock_keeps_its_time`. It costs nothing.
