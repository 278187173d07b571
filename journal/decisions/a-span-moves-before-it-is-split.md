# A span moves before it is split

## The problem

An orderer split its claim as soon as a node joined within it. When a ring grows faster than ranges move, its first nodes are [left with a piece for each newcomer](../bugs/a-burst-of-joins-flooded-the-founders.md).

## The rule

A span is split only once its members are near it. Until then it moves whole, so each set of holders makes a few pieces and passes them on.

Entry nodes look for a key at the nodes after it, which know nothing of a wide span that waits elsewhere. So a span is steered by its *pivot*, the roundest ID in it, and the pivot's successor is told the roster.
The pivots that a key's span could have follow from the key alone, as in an interval tree, and are about log2 N nodes. No new message was needed.

## What was tried

All are simulated, with `scale --nodes 8 --records 100 --keys 100000 --churn none --warm-up 0 --uplink 1`. Figures are the per cent of requests that failed, one for each seed. Seeds vary tenfold, and most steps had few, so only the large differences mean anything.

First, 500 joined in 10 s under 100 requests a second. Both bounds that came to mind failed.

| rule | failed |
| --- | --- |
| No saved first run, and nothing else | 31 |
| An orderer with four busy claims splits no more | 29 |
| It splits only a span that it is in or near | 34 |

The heir split the span at once, while the founder was still a member. So the founder was left with every piece after all, and announced each to seven seats. That is why the rule looks at all the members.
A bound on a span's width was dropped on paper: pieces that are split at each join never get wide.

Then 300 joined in 8 s, under 50 requests a second. Each row adds to the last, unless it says otherwise.

| change | failed |
| --- | --- |
| No saved first run | 20 |
| Polls back off, and pivots are asked | 33 |
| Announcements are bounded | 16 |
| A span moves before it is split | 1.6 |
| Far former members are retired unasked | 4.7 |
| The last row, without the bound on announcements | 9.4 |

Retiring unasked saved no requests. It was kept since the most ranges on one node fell from 98, 117 and 108 to 37, 73 and 75 in three seeds, and that count grows with the ring.

| change to the last but one | failed |
| --- | --- |
| None | 6.3, 0, 4.7 |
| Every former member is retired unasked, not kept | 8.0, 0.9, 5.3 |
| Lookups go in the requests' queue, not kept | 5.9, 1.5, 2.9 |
| **The table stands in for a late lookup** | 1.0, 0.3, 1.0, 1.1, 0.1, 0.7, 0, 1.3, 5.1, 0.2 |
| With that, only three far spans ever move at once, not kept | 0.8, 0.4, 0.3, 0.1, 0.9, 1.4, 0.2, 0, 0.1, 0 |
| With that, **only the widest moves while ballots queue**, in the last six of those seeds | 0.2, 0.1, 0.1, 0, 0.2, 0.1 |

In the first two seeds, the row for the table became 27 and 21 with the first run saved and no backing off, and 3.2 and 0.2 with no pivots asked.

The gain of the last row did not repeat in the finished code, whose first six seeds are below. It differs in counting members as near within one and a half successor lists, so that a region's return splits ranges as it did. That margin was reasoned, not measured.

| the finished code | failed |
| --- | --- |
| Without turns | 0.7, 0.2, 4.7, 0.5, 0.7, 2.0 |
| **As it is** | 0.9, 0.1, 0.5, 0.5, 0.6, 3.3 |
| With no margin | 0.5, 0, 2.5, 0, 0, 3.2 |
| With the table and turns at any queue, however short | 1.3, 0.6, 5.7, 0.1, 0.1, 0.4 |

## At the pace of the run that collapsed

3,000 simulated nodes joined eight in 13 s, on lines of 10 Mbit/s, with 20,000 records and 500 requests a second. In one run, 0.01% of the requests failed, the last in second 12, and 9% took over a second.
Every range was in its place 41 s after the last start. The simulator's work takes no time, and its newcomers choose no IDs.

## On real processes

In five runs of the test with 150 joins, 0, 0, 0, 2 and 0 of about 720 requests failed, and none from 40 s after the last start.

## What it costs

200 real nodes joined eight that held 200,000 records, in 15 s. Ranges were still moving 110 s later, and 2 of 6,351 requests had failed. With 0.5.0 they had come to rest after 79 s, and none failed.
Each is one run, and this one was of a test build on full cores, so they are no fair pair. But it is the direction that the rule predicts.

By calculation, a record is copied once more for each fourfold growth that outruns the moves, and a newcomer may for a while hold a large part of one former range.
A request for a key in such a span takes a few more round trips. A node of 0.5.0 asks no pivots, so it finds such a key only once the span has been split.

## Left

On lines of 1 Mbit/s, the storms above still fail about one request in a hundred, and up to five. In the worst run of 500 joins, the ring took over 40 s to admit them through its one seed node. That stays `known_issue_a_burst_of_joins_swamps_a_new_ring`.
