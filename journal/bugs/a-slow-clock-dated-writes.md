# A slow clock dated writes

**Cause.** With a bare majority, either of two clocks may be the median. A new owner [chose by the ticks](a-fast-clock-dated-writes-ahead.md), which leap by up to ten minutes, so a clock that was a few minutes slow won. `revert` then missed writes.

**Fix.** The ticks' bounds carry how far the agreed date was from the ring's clock, and the next owner takes the clock that is nearest to that. A saved date alone would be minutes old when it was needed.

**What is left.** A restart of the whole ring sets its clock anew, and the ticks then decide as before. So they do until the switch. ([Such dates now carry their doubt](a-stopped-clock-dated-writes.md).)

**Test.** `a_wrong_clock_dates_no_change_beside_one_right_one` fails without it.
