# A fast clock dated writes ahead

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** With one member down and another ten minutes fast, `revert` deleted good records from before `--since`, and exited 0.

**Cause.** The fix for one slow clock chose, among the possible medians, the one nearest to the ticks. Ticks leap by up to ten minutes with each new owner, which is just when a member is down. That fix knew of this, and wrongly took it for harmless: it had thought only of missed writes, and not of too many.

**Fix.** The leap is taken off first. A fast clock then never wins, unless the ticks were ahead already.

**What is left.** The leap may have been shorter, so with a bare majority a clock that is under 15 minutes slow can still date writes. Under 0.4.0 the slowest always did. An exact cure would save the last agreed date with the ticks' bounds.

**Test.** `a_clock_that_is_as_fast_as_the_ticks_leap_dates_no_change`.
