# A delayed pulse passed for lost time

**Found by** the simulator, in 13 of the 3,800 seeds from 31,000,000 at d35f627d. No release has it: it came with [the rule on restarted fellows](a-restarted-owner-cleared-a-reverted-member.md).

**How it showed.** A node with sound clocks ended its run as if it had been restored from a snapshot, soon after a fellow's restart. That costs a restart and no data.

**Cause.** The rule wants a fellow's steady clock to show the loss, and compared each pulse with the one before. After one that was 0.4 s late, as in a queue or a pause, the next seemed to lead.

**Fix.** A node asks each run of a fellow for a pulse, and the round trip bounds what that clock can read (`rollback/steady_clock.rs`). Only a reading past the bound is lost time.
A late pulse lowers nothing. It draws another question, so a fellow whose own clock has stood still is soon a witness again.

**Not chosen.** To compare with the promptest pulse so far. In six of the 13 seeds, a run's very first pulse was late.

**Cost.** Two pulses when fellows meet, and at most two in 2 s while pulses come over 0.1 s late. A fellow is no witness until it has answered once, and shows no loss that is shorter than its best round trip.

**Tests.** `a_delayed_pulse_and_a_restarted_fellow_whose_ring_clock_leads_end_no_run`, and those of `steady_clock.rs`.
