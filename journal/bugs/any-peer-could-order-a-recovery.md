# Any peer could order a recovery

**Found by** a review of the design, by reading. The node that an operator asks checked the order's signature, and passed the order on without it.
So a changed program could send an agent any order, have any node stand still for any span, or call off another's recovery.

**Fix.** An order carries [a mandate](../decisions/word-of-a-recovery-has-a-mandate.md). The agent and each party check it, and a party takes errands only from the agent that it names (`replica/scrutiny.rs`).

**Tests.** `an_agent_takes_only_the_order_that_was_signed` and `a_party_stands_still_only_for_the_signed_agent`.

**A changed test.** `an_order_whose_kind_was_changed_on_the_way_is_refused` now signs a mandate for the order that is taken, and also demands that one with none is refused.

**Cost.** Nodes and commands of 0.5.0 drop the mandate, so it is demanded only once the ring requires 0.5.1. The `recover` of 0.5.0 is then refused, and told why.
