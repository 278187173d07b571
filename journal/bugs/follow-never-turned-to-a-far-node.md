# `follow` never turned to a far node

**Found by** an independent test of the first fix for followers of a cut-off node.

**How it showed.** With its other node 160 ms away, `follow` stayed with the cut-off one for minutes.

**Cause.** The client gave the request to whichever node showed life first, and the lag was booked to the one that was meant.

**Fix.** The feed asks exactly the node that it chose. One that fails counts as lagging most. A lag is remembered for 15 s, where it was 60.

**Test.** `a_follower_turns_to_a_node_that_is_far_away`.
