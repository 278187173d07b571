# Python's calls returned to a frozen node

**Found by** independent tests of the Python client, on real processes.

**How it showed.**

- With a frozen spare gateway, one key in a range that was down made two in five other gets take over 1 s.
- While spans lagged, a follower beside a frozen spare got one page in 13 s.
- A batch never turned from a read-only node.
- A step of the wall clock ended a call after its first try.

**Cause.** Every failed try moved the node that all calls share, and so did a follower's turn. Nothing moved it back, and nothing remembered silence. A batch took an item's 403 as final. Patience went by the longer of two clocks.

**Fix.** The shared node moves when a call is served elsewhere. It also moves if a call ran out of patience before it reached the next node, and the first had served nobody meanwhile, or `patience=0` would stay at a dead node for ever.
A call tries lately silent nodes last. A follower has its own node, remembers each one's lag for 15 s, and calls a node before it turns to it. An item that a read-only node refuses goes to the next. A get's patience goes by the steady clock.

At first any item with 403 waited until every node had refused it. An independent test of this change gave a confined token one stray key, beside a dead spare: the part ran out of patience, and 1,000 sound puts were never sent.
That refusal is the token's and not the node's, so it is final again (`test_a_key_outside_the_tokens_prefix_holds_up_no_other`). The same test's reading showed that five frozen spares would take all of a follower's time, so they now get a fifth.

**Not chosen.**

- Moving the shared node after a timeout. On a quiet site, a slow key's timeout looks just like a frozen node's.
- Probing a node while a request waits, as the commands do. urllib3 has no way to do that short of reading its sockets by hand.
- The steady clock for a write's patience. A step of the wall clock is the only sign of a virtual machine's pause, and a write that is first applied an hour late would undo that hour's edits. Such a write ends unknown, which is true.

**Tests.** `test_one_keys_failure_sends_no_other_call_to_a_frozen_node`, `test_a_follower_that_lags_keeps_away_from_a_frozen_node`, `test_a_batch_turns_from_a_node_that_may_not_write`, `test_a_step_of_the_wall_clock_ends_no_get` and `test_with_no_patience_calls_still_leave_a_dead_node`.

**Cost.** While the first two nodes are both frozen, new calls wait for both until one call has reached the third.
