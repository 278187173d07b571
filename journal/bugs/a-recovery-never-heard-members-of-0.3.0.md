# A recovery never heard members of 0.3.0

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

An independent test of the operator's tools cut off a range's three members of 0.3.0, ran `recover`, and healed the cut. The range served and acknowledged puts, and was then emptied.

That release answers no call. The agent looked for such nodes only among the seats of rosters that it had been shown, and with no survivor it has none.
It now asks each called node of 0.3.0 for its route, as a client would, and gives up if one has a seat. It also calls its own predecessor, which is all that a node with no table sees of such a return.

That costs two reads every 250 ms for each such node. The test is `a_range_whose_members_of_an_earlier_release_return_after_the_order_is_left_alone`.
