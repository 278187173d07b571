# A reverted owner answers a batch

> Superseded by [Silence clears no node that has lost time](../decisions/silence-clears-no-lost-time.md).

This is open. No fix was tried, and it has no test.

**Found by** an independent check of the promises at 0e4d474d, on real processes.

**How it shows.** Of three members, one misses eight puts, and their owner is then put back with its memory. A batch get through a gateway gives 404 for all eight, though the third member is in reach.
It showed in 38 rings of 48, in 4 of 16 with no cut left, and in none of the control's 16. At 25c54b60 it showed in 11 of 16.

**Cause.** Not traced. The answer comes 1.0 to 1.1 s after the revert, so the owner's inquiry may have timed out. Sixteen rings shared three cores.
