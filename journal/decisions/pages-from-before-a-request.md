# A page from before a request is polled again

A node reads ahead for a follower that is away. If the follower meanwhile uses its cursor through another node, applies that reply and loses the new
cursor, the first node's queue holds states that are older than the follower's. Promise 12 says that a key only moves forward. The first node can't
see any of this happen.

| option | verdict |
| --- | --- |
| The second node's first reply has only a new cursor | A follower that saves its cursor now and then still goes back to the first. |
| A lease: a queue lasts 1 s, and any other node waits that long | Each change of node and each slow follower pays 1 s a reply. A node that is paused with its clocks still answers wrongly. |
| The second node tells the first, or a witness | It must go on when they are cut off, and that is when followers change nodes. |
| Drop the queue at each request | Right, but a backlog's values are sent several times. |
| Poll the queue's spans again, and merge | Chosen. It needs no clock, and the second page is mostly empty. |
| The request says that it `continues` from its last reply | Added, as that follower needs no second poll. Leaving it out is safe. |

Only the last two were built. Merging needs a queue that is a map of keys, so the list of pieces went. Three cases shaped the rest, all found by reasoning:

- A range that is further away than a reply lingers would be stale at every request. A reply now waits for the spans that the last one left.
- A stale span that is down could fill the queue for ever. Its pages are dropped once it is silent.
- Each follower would cause polls of its own. Second polls go on four beats a lap, where they are shared. The test of sharing holds unchanged.

`ringkeep-sim scale --nodes 600 --seconds 15 --warm-up 5 --gateways 1 --followers 1`, one run each. With no follower a volunteer sends a mean of 7,683 bytes a second.

| follower | delay, p50 / p99 | a volunteer's added bytes a second, mean | the followed node's datagrams a second |
| --- | --- | --- | --- |
| Before | 1.7 / 3.2 s | 515 | 215 |
| With `continues` | 1.7 / 3.2 s | 515 | 215 |
| Without | 2.1 / 4.6 s | 685 | 235 |

Without `continues`, each reply of a backlog also takes a round of polls, so a small `limit` is slow across an internet. That is not measured.

The simulator's followers used to forget a cursor only at the node that gave it, which hid the bug. They now forget anywhere.
The core gained about 190 lines.
