# A restart stopped a mixed roster's seal

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** the first [seeds with nodes of 0.3.0](../figures/what-seeds-never-drew.md). One had no fault but restarts in good order.

**How it showed.** A range was still `Moving` 30 s after the last fault, and its owner sent nothing but beats. No answer was wrong.

**Cause.** While a roster names a run of 0.3.0, each sweep waits for a round of audits. That rule is new since 0.4.0.
A member that has restarted can't say what it was sent under the ballot, and with no fresh seat the round needs every member.
The owner then asks for a new ballot, but heeded that only while it took requests, which it doesn't during a seal.

**Fix.** It also gives up the ballot during a seal that needs audits. The next owner finds the seal and finishes it. That costs an election, where the range had stopped.

**Test.** `a_restart_during_the_seal_that_ends_an_upgrade_stops_no_range` fails without the clause `an-unvetted-seal-gets-a-new-ballot`. Its first form held back every sweep for 3 s, and passed with no fix.
Three other seeds of the first 60 pass with the fix. It was not tried on real processes.
