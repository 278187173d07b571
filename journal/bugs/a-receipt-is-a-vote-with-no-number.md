# A receipt is a vote with no number

> Superseded by [Silence clears no node that has lost time](../decisions/silence-clears-no-lost-time.md).

**Open. Found by** an independent test of [vote numbers](three-ways-past-a-postmark.md), on real processes.

**How it showed.** A gateway acknowledged puts on a member's receipts, while that member's packets to the owner were lost. The member was put back with its memory and clocks, and proved old values with the laggard.

**Cause.** Its inquiry asks only fellows, and only the gateway had heard those votes.

**Not tried.** An owner could send its open accepts again ahead of its answer to an inquiry, and the member take them before any get. Or entry nodes could remember receipts' numbers, though a member that has forgotten one does not know whom to ask.

**Test.** `known_issue_a_vote_that_only_an_entry_node_heard_*` in `long_shots/reverted_members.rs`.
