# A farther relay passed for a queue

**Found by** CI, in the simulator, once other changes had given a story's seed another course.

**How it showed.** A relay left, and its tenants moved to others. Six seconds later one of them, whose line had no limit, refused a get as overloaded. Its requests had been waiting 300 ms for its uplink.

**Cause.** The send budget takes what a ping has over the least round trip of the last 5 to 10 s for a queue. By a farther relay every ping was late, so it cut its rate, and held its own messages back.

**Fix.** It forgets the least round trip to a neighbour when the relays of either change.

| that story, 41 seeds | seeds that fail | the most bytes shed in a seed |
| --- | --- | --- |
| Before | 1 | 125,225 |
| After | 0 | 1,932 |

**Test.** `a_relay_may_not_leave_its_tenants_with_one_host`, for as long as its seed takes that course.

**Cost.** A queue that stands while the relays change is known only by the other neighbours' pings. A change of path among the same relays still passes for a queue.
