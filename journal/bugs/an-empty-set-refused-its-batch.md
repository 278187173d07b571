# One empty set had its whole batch refused

**Found by** an independent test of the Python client, on real processes.

**How it showed.** `put_many` of 1,000 sets, one of them empty, stored nothing. Each outcome named a column of a body that the caller never sees.

**Cause.** The node parses a batch's body as a whole, and a set needs a member. An increment past 64 bits, or `if_absent=1`, did the same.

**Fix.** The client makes no item that can't be parsed. An empty set or too large a step is refused alone, and a wrong type raises before anything is sent.

**Not chosen.** Taking an empty set as a delete, which would turn a caller's slip into a loss. Halving a refused batch until the bad item is alone, as behind a balancer each 400 leaves its part in doubt.

**Test.** `test_an_item_that_no_node_could_parse_is_refused_alone`.
