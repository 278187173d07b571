# A burst of joins flooded the founders

## How it showed

Twice, 20,000 real nodes joined a new ring within 90 s, and [it collapsed](seven-founders-drowned.md). An independent test of storms then showed the same with 150 real nodes, which joined three on lines of 0.6 Mbit/s within 8 s.
From 6 to 37% of the requests failed, and some still did 40 s after the last start. No answer was wrong.

## The causes

Each gave the first nodes work for every newcomer. That test traced the first two, and the simulator showed the rest.

| cause | fix |
| --- | --- |
| A newcomer chooses its ID as a gateway, on its own store. That run was saved, so its first real run passed for a restart. It then asked 25 nodes about each of 17 ranges, every second. | A gateway's run is not saved. True restarts and leavers back off, and ask only the members that have yet to answer. |
| A range was split for each newcomer at once, and its old members had to hand over every piece. | [A span moves before it is split](../decisions/a-span-moves-before-it-is-split.md). |
| A former member announced each piece to seven seats every second, until it was retired. At 100 announcements a second they filled the line, and crowded out the seals that would have ended them. | They take an eighth of the line at most. |
| An orderer steers by lookups, which are the least urgent messages. One founder got no answer for 17 s, and meanwhile moved nothing and told nobody where its keys were. | On a full line its table stands in, as it did in rings of over 4,000. |
| Each newcomer looked up 32 IDs, though in a small ring it compares only one. | It looks up three, and then as many as it will compare. |
| A search that had asked 48 nodes dropped any more, even the members that it had at last been told of. | It drops others instead. |

The simulator's nodes had no first run as a gateway, so it lacked the first cause. They now have one, though it sends nothing.

## Tests

Those in `crates/sim/tests/storms.rs`, `a_former_member_of_hundreds_of_ranges_leaves_its_line_to_other_work` and `only_as_many_sites_are_looked_up_as_will_be_compared`.

## What it cost

No message or stored row has changed. A newcomer to a ring of over about 40 waits for one more lookup. A leave that has waited behind a cut ends up to 8 s after the cut does, where it took one.
The decision has the rest.
