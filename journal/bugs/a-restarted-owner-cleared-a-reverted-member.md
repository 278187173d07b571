# A restarted owner cleared a reverted member

**Found by** an independent test of [rule 24](a-reverted-member-proved-old-values.md), on real processes. Release 0.4.0 loses the put too.

**How it showed.** An owner and one member saved a put. The owner restarted, and the member was put back. It asked the owner, was cleared, and undid the put with a laggard.

**Cause.** A node saves its fellows' progress only beside other rows, so a restart forgets the last of it. "I remember nothing" passed for "you forgot nothing".

**Fix.** A node that has lost time ends its run if it hears from a fellow that has restarted since their roster was drawn up. To save each vote's progress would take another sync before every acknowledgement.

**A failed attempt.** At first a leading postmark was proof enough of lost time. Eight simulated tests then had nodes stop for no reason, since ring clocks can be apart just after a restart.
A fellow's steady clock must now show the loss too, so pulses carry milliseconds, in an optional field 10.

**Cost.** A machine that stands still for 0.5 to 2 s while a fellow restarts begins a new run, as it does anyway after a longer freeze.

**Test.** `an_owner_that_has_restarted_does_not_clear_it`.
