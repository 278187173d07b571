# Nodes of 0.5.0 missed a span that waited to be split

**Found by** an independent test of [the mend for bursts of joins](a-burst-of-joins-flooded-the-founders.md), on real processes.

**How it showed.** 90 nodes joined three upgraded ones while copies were slow. Requests through nodes of 0.5.0 got 503 for up to a minute, in 5 runs of 5. The same keys never failed through new nodes.

**Cause,** by reading. A wide span now moves whole, and is found by its pivot. That needs no new message, so it had been let apply at once. But only this release asks at pivots.

**Fix.** A span waits unsplit only once the ring requires 0.5.1. Telling its roster to every node that it reaches over would bring back the work for each newcomer.

**Test.** `until_the_switch_a_range_is_split_for_each_newcomer`.

**Cost.** Until its switch, an upgraded ring has only the other mends for bursts.
