# An outranked seal stops a range that looks served

**Found by** an independent test of [an earlier fix](an-abandoned-seal-stopped-a-quorum.md), on real processes. It ended when [recovery was rebuilt](../decisions/draft-then-decide.md), and its tests went with the old one.

**How it showed.** With five copies, the agent of a recovery was killed while it copied to the other survivor. The three missing members restarted, intact.
Some keys were refused for as long as the test ran. The range showed as `moving`, `check --quorum-only` passed, and `recover` found nothing to do. No wrong answer was seen.

**Cause.** The missing members had written under a ballot above the recovery's, so the next owner finds no seal to finish.
It then [takes the sealed survivor's replies for silence](an-abandoned-recovery-undid-writes.md), in the sealed parts. Three restarted members of five are no quorum, so it never reads those keys.
But that survivor's promises and beats count, so the owner is elected again and again, and no member finds that the range has no quorum.

**What ends it.** The agent's return, after which the last writes are served. Where the seal has the highest ballot, the members finish it, the range shows as lost, and a second `recover` does end the stop.

**Wrong guess.** That an owner was finishing the seal, and waited for the agent. The stories so far kept one owner throughout, so the recovery always had the highest ballot.

**Weighed and left.** Reporting `no_quorum` is not enough: an order is obeyed only where there is no owner, or no records, so `recover` would start and do nothing.
Reading the survivor once its seal is outranked, or letting an order replace such an owner, changes a rule, and the model has no recoveries to check it with.

**Tests.** In crates/sim/tests/long_shots/abandoned.rs, `known_issue_an_outranked_seal_stops_a_range_that_looks_served`.
The two ways out are in `an_agent_that_returns_ends_the_stop_under_its_outranked_seal` and `a_second_recovery_ends_the_stop_of_members_that_have_finished_the_first`.
