# An abandoned recovery stopped the members that returned

**Found by** an independent test of [an earlier fix](an-abandoned-recovery-undid-writes.md), which had caused it, on real processes. It is fixed in part.

**How it showed.** A survivor went off while `recover` copied to it. The missing members returned intact. Two of three were up, or four of five, and the range refused every request.

**Cause.** The agent sealed itself first. The returning quorum found that seal and had to finish it, into a roster that needed the absent survivor.

**Fix.** The agent is sealed last, once every other survivor is (`is_spared`). Until then its state is as it was, and the returning members go on with it and keep their writes.
The others pull from it meanwhile if it is full, and are otherwise sent the records in sweeps.

**The same mistake elsewhere.** A recovery also sealed members that came back while it was at work. It now seals only those of its roll call.

**What stays.** If the agent goes off instead, and the returning quorum hears a sealed survivor that has a vote, the sealed parts are finished, and wait for the agent or another `recover`.
The agent may have installed the seal and served, and the survivor's disk would be the same. To pass over its promise would fork the range though a member in reach knows better.

**Weighed and left.** Withdrawing the seal leaves its floor. Copying to a full survivor with no seal needs each key's stamp in a sweep, which earlier releases don't take.

**Cost.** One more sync in a recovery. If its agent is hollow, the others don't pull. The order of sweeps changes no rule.

**Tests.** In crates/sim/tests/long_shots/abandoned.rs, `members_that_return_serve_their_writes_beside_an_agent_whose_other_survivor_went_off`, and for what stays
`known_issue_a_recovery_whose_agent_goes_off_stops_the_members_that_return`.
If the returning members have a higher ballot than the seal, [another `recover` finds nothing to do](an-outranked-seal-stops-a-range-unseen.md).

**Since then** [recovery has been rebuilt](../decisions/draft-then-decide.md), and seals no survivor.
