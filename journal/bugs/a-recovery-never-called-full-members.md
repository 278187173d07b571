# A recovery never called full members

An independent test of the operator's tools cut off a range's three nearly full members, ran `recover`, and healed the cut. The range served, and was then emptied.

With no survivor the agent knows no roster, and it called only successors that could take a seat. It now also calls the first 32 live successors, whatever their intake or host.
That costs up to 32 more calls and answers every 250 ms for each span. The test is `a_range_whose_full_members_return_after_the_order_is_left_alone`.
