# An erased value was still on its way

**Found by** an independent test of restores, and by a recorded load with a follower, on real processes with slow lines.

**How it showed.** `erase` exited 0, and a newcomer then stored the value from a chunk that had been read before the delete. A gateway gave it to its follower from a page that had been read before.
By reading, there was a third way: a member that had missed the order handed its vouched state to nodes that were done, and they cached it for a day.

**Cause.** An order looked only at what a node had. Its small messages overtake long ones.

**Fix.** A node remembers for a day when it heard of each erased key, and refuses a value from before then: in a chunk, which is pulled again, or in a state for a get that allows an age.
That replaces the trick by which errands under way were given a false era. An order also ends the polls of its keys' spans, and a member's vouched states stop answering for a key even if it has yet to get the deletion.

**What was weighed.** Voiding the pulls under way is not enough, as a chunk that was given up on is taken too. Refusing all of those for a while would stall a copy on a line where every chunk is late.
Late accepts and repairs need nothing: the grave that the delete left has a higher stamp.

**Cost.** Up to 131,072 IDs in memory, and at most three more pulls or polls of a span for each order.

**Tests.** The first three stories of `crates/sim/tests/erasing.rs`.
