# Seven founders drowned in their own misgivings

> Superseded in part by [A burst of joins flooded the founders](a-burst-of-joins-flooded-the-founders.md).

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

## It collapsed again

A probe still went through all of a node's pieces, so all of them together cost the square. Now it looks only at its own, and `a_probe_sets_a_founder_to_work_on_one_of_its_hundreds_of_pieces` holds it to that.
With both mends, at `26bfd9ff`, 20,000 again joined within 90 s, on 170 machines. All were ready after 132 s, and **the ring did not hold.**

| second | the most ranges on one node | the most without a quorum, on one machine |
| --- | --- | --- |
| 20 to 40 | 253 | 0 |
| 60 to 80 | 998 | 1 |
| 80 to 100 | 1,047 | 394 |
| 100 to 120 | 1,764 | 859 |
| 160 to 320, under a load of 29,000 puts a second | 1,140 to 2,016 | 812 to 988 |

65% of those puts were refused, at an even rate to the end. So the quorums were lost before any load, and the load may have kept them lost. It was watched for only 30 s without.

**The processor was no longer what stopped them.** The busiest protocol threads on two of the three machines took 44% of a core, and no function had over 11% of that. But the ring's first three nodes still held two thirds of all IDs,
mostly under the roster of three that they began with. Their lines of 1.25 MB/s were flooded:

| the first three, in one second at the end | | | |
| --- | --- | --- | --- |
| MB of routes that it tried to send | 4.7 | 9.8 | 21.9 |
| MB of ballots | 0.26 | 0.23 | 3.0 |
| Addresses that it had met in 30 s | 13,640 | 13,244 | 10,603 |
| The rate that it had learned for its line, in KB/s | 103 | 32 | 208 |

The founder's packets took 2.3 s to any peer and back. It heard neither of the other two in time, and so could hand nothing over. Which messages the routes were was not traced.
My guess is reports with a roster, for entry nodes that had asked the 20,000 rightful members in vain, and announcements of each stuck piece.

## Left

- Ranges split faster than they are handed over: by second 40, with 5,000 nodes, the founder had 250. The mend is likely there. A span that waits for its first seven members could move whole, or in a few parts, so that the work doubles its hands at each step.
- A node tries to send routes far past its line's rate, though they are its least urgent class.
- The simulator shows a like spiral when 500 join a ring of eight within 20 s, on lines of 1 Mbit/s: the requests that fail rise steadily to over half. That is `known_issue_a_burst_of_joins_swamps_a_new_ring`. It was not traced to the same messages.
