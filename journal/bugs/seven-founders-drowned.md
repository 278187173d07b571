# Seven founders drowned in their own misgivings

## The problem

At `7c793066`, 20,000 real processes joined a new ring within 90 s, as they had in [an earlier run](../figures/where-the-time-goes.md#the-first-run) that went well. Every node reported ready.
But 22% of the keys had no quorum, for the six minutes that the ring was kept. Stopping all load changed nothing in the last 30 s of those.

## The trace

The failing keys lay in four stretches of the ring. Their ranges had been split for thousands of newcomers, and not yet handed over. So the ring's first seven nodes held 211 to 722 ranges each, where a node should have seven.
Their protocol's threads never slept, and their clocks were slowed to the limit.

Two of them were profiled. Three quarters of the time went into inserting ranges into a set. `raise_misgivings` built the set of all a node's misgivings anew for each of its pieces, which is 420,000 inserts at 650 of each.
Every probe from a fellow calls it. A node that answers late is doubted on more pieces, so the circle closes. Release 0.4.1 has the same code.

**My wrong guess** was `ask_for_later_rosters`, which is new, and which the profile named. No inquiry was under way; the linker seems to have given its name to code that they share.

The simulator could not show this, as its work takes no time.

## The mend

The set is built once for each call. Pieces don't overlap, so the misgivings that are raised are the same.

## The questions for a smaller run

1. Does the old build collapse, and the new one not, when nodes join at that rate? It takes thousands of them, which one machine can't hold. The run has 20 machines and 3,200 nodes.
2. Does an import into thousands of real members keep its pace, now that the gateway sounds its uplink?
