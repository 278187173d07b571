# A bystander held up a recovery

An independent test of the operator's tools saw `recover` demand the upgrade of a node with no copy and no seat. With no copy left, the agent was the range's successor, whatever its release.
It is now the first successor that can be an agent and take a seat. The test is `a_successor_of_an_earlier_release_with_no_copy_holds_up_no_recovery`.
