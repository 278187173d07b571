# A get slept through its range's return

**Found by** `handoff-kill-sender`, which failed three runs of five once hashing had become quicker. The `handoff-*` scenarios had failed so at full size before, and had not been traced.

**How it showed.** The range's orderer was killed just as a newcomer was seated. Two to nine gets, all begun in the next 0.2 s, were refused after 3.9 s. Later ones were served within about a second.

**Cause.** With one of three members dead and one hollow, gets fail until there is a new orderer. At 300 a second they use up their node's allowance for retries (`serve/read/digs.rs`), and each then slept for 2 s.
Nothing woke it when other gets succeeded and paid the allowance back. One log showed a try at 708 ms, and the next at 2,708. A second such sleep outlasts the Redis port's 4 s.
I first took it for the new gate's doing. The simulator showed the same sleeps on the core from before it, and a get of 4.1 s. My guess is that quicker hashing had only moved the next seal to where the sleepers woke.

**Fix.** Such a get looks every 400 ms whether its try can be paid for. If not, it still tries only every 2 s, so a node that is cut off sends no more than before.

The scenario then passed four runs of four. The longest simulated get fell from 4.1 s to 2.3 s.

**What is left.** I had expected about a second. My guess is that new gets keep the allowance empty for as long as the newcomer is hollow. Counting the orderer's answers as successes changed nothing, and was taken out.

**Test.** `gets_that_meet_a_death_in_a_handoff_sleep_through_no_second_rest`.
