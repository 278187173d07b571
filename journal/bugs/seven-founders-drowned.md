# Seven founders drowned in their own misgivings

## The problem

At `7c793066`, 20,000 real processes joined a new ring within 90 s, as they had in [an earlier run](../figures/where-the-time-goes.md#the-first-run) that went well. Every node reported ready.
But 22% of the keys had no quorum, for the six minutes that the ring was kept. Stopping all load changed nothing in the last 30 s of those.

## The trace

The failing keys lay in four stretches of the ring. Their ranges had been split for thousands of newcomers, and not yet handed over. So the ring's first seven nodes held 211 to 722 ranges each, where a node should have seven.
Their protocol's threads never slept, and their clocks were slowed to the limit.

Two of them were profiled. Three quarters of the time went into inserting ranges into a set. `raise_misgivings` built the set of all a node's misgivings anew for each of its pieces, which is 420,000 inserts at 650 of each.
Every probe from a fellow calls it. A node that answers late is doubted on more pieces, so the circle closes. Release 0.4.1 has the same code.

**My wrong guess** was `ask_for_later_rosters`, which is new, and which the profile named. But it inserts no range, and the mended function's own name was in the profile too; the name seems to have gone to code that the two share.

The simulator could not show this, as its work takes no time.

## The mend

The set is built once for each call. Pieces don't overlap, so the misgivings that are raised are the same.

## A smaller run did not confirm it

The question was whether the old build collapses, and the new one not, when nodes join at that rate. It takes thousands of them, which one machine can't hold. So 3,200 joined within 14 s, on 20 machines, in plain release builds.

| after the joins | the most ranges on one node: old build | mended | outcome |
| --- | --- | --- | --- |
| Nothing | 602 | 355 | Under 60 after about 115 s, and after 70 |
| 800,000 records are loaded, from second 35 | 151 | 203 | About 100 at second 130, in both |
| At second 53, nodes with 100 ranges are paused for 4 s | 306 | 121, and none to pause by then | Under 60 by second 70, in both |

Each is one run. No sample had more than three ranges without a quorum, in either build. So ranges pile up at this size too, by chance, but the circle did not close, and **these runs don't tell the builds apart.**
The mend rests on the profile alone.

## Left

- Ranges still split faster than they are handed over, so a burst of joins leaves hundreds on a few nodes for a minute or two.
- A probe still costs time in proportion to the node's pieces, so all of them together cost its square. Whether 700 pieces are now borne is not known.
- No test fails without the mend, as it changes nothing but time.
