# `recover` waited for a node that had left

**Found by** an independent test of the change that has the command outlast its orders.

**How it showed.** A range's only survivor was leaving. It recovered the range, handed it on and left. The command ended 105 s after the ring was whole.

**Cause.** The command asked its agents only at the end, and one that has gone can't be told from one that is paused with its order.

**Fix.** It asks each agent five times a second from its first order, and forgets one that is seen to have finished. One that goes silent at work is still waited for.

**Not chosen.** Dropping an order once its span serves. An agent that is cut off with its parties may still act then.

**Test.** `the_command_does_not_wait_for_an_agent_that_has_left_after_its_work`.
