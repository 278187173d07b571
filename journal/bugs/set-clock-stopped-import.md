# A clock that was set 60 days forward stopped an import with a false error

**Found by** an independent test of wrong clocks.

**How it showed.** The import exited 3 with "ringkeep-first-try takes milliseconds".

**Cause.** The command counts a leap of the wall clock into a try's age, and the node read that as 32 bits.

**Fix.** The node reads 64 bits. An age that doesn't fit a write's tag counts as for ever, so the ring looks back that far or says `cannot_tell`.

**Test.** `a_first_try_may_be_of_any_age`.
