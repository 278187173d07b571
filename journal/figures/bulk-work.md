# Bulk work, and what stops it

> Superseded in part by [Cheaper rows](../decisions/cheaper-rows.md).

Three runs each of `bench/loopback.py` on a quiet 32-core AMD EPYC machine, in turn with `030ce414`. Records have 500 bytes.

| records a second: median (range) | `030ce414` | with [bundles](../decisions/bundles.md) |
| --- | --- | --- |
| Import, three nodes | 40,400 (32,900 to 41,900) | 50,900 (50,900 to 51,400) |
| Import, a lone node | 12,500 (12,300 to 12,800) | 62,600 (55,700 to 67,400) |

A lone node had measured no round trip, so it took itself for a home across the internet, and admitted requests by an uplink that they never cross.

## The floor on loopback

Four times 0.4.1 is 162,000 a second, or 6.2 µs a record on the one thread that runs a node's protocol. These are single runs of 600,000 records on the same machine.

| that thread, at a node that | µs a record | so at most |
| --- | --- | --- |
| takes the command's requests, and orders a share of them | 19.8 | 51,000 |
| is a member, and orders a share | 10.0 and 11.9 | 84,000 to 100,000 |
| is alone | 13.4 | 75,000 |

The command takes 9 to 10 µs, over several threads. So the target is missed even where the command's work at a node is left out, and a lone node is held by its thread and not its disk.

The profile of the first is flat. Ordering takes 26%, which includes storing its own copy. Splitting the index's buckets takes 9%, sending 11%, and receiving 7%. Another 10% goes in the first 10 s to the feed, which reads ahead for the cursor that an import asks for.
The trial's 22 µs for all three nodes had one stamp and one vote for a bundle, and no conditions, trails or sums. Here each write [keeps its own](../decisions/bundles.md), and all three take 59 to 69 µs.
The target needs that design, or a node's ranges on several threads. Neither was built.

**Tried.** Allowing a queue of 500 ms, and not 50, gave 54,000 a second for 43,000, since rounds grow longer. Another client's p99 rose from 72 to 286 ms, so it was not kept.

## Two that are slower than 0.4.1

These are single profiles of all three protocol threads, on a crowded machine with its stores in memory. Neither was mended.

| work | where the time goes |
| --- | --- |
| An import of 64 KiB values: 1,230 µs a record on those threads, against 890 | Splitting the index's buckets takes 29%. It reads half of a bucket back, and since the switch each row that is decoded is hashed. The feed's reading ahead takes 15%, in the first 10 s. SHA-256 is 18% in all, and none of 0.4.1's. |
| An export of 20-byte values: 3.2 µs, against 1.7 | Decoding rows takes 27%, and checking them against their prints 10%. The rest is flat. |

So the floor is the check of every row that is read. A print of a row's own bytes would make both the hash and the second encoding needless, but the cache's records are checked by that print too.
Keeping long records' summaries in memory would spare the splits their reads. It was not built: a bounded table would help only an import as short as the benchmark's.

## The floor at a gateway

A record takes 640 to 660 bytes of its line, so 1 Gbit/s allows about 185,000 a second. The rig does not limit what the gateway sends. Its protocol's thread takes 4 to 7 µs a record, and the command 10 to 11 over several threads.
[Its controllers](../bugs/bulk-work-stuck-in-a-large-ring.md) had to be mended to come near that.

Two floors are left. The command keeps 73,728 records in hand, and a batch waits 0.4 to 0.5 s for its slowest orderer, which allows 150,000 to 185,000. And all of the gateway's flows are under the transport's one lock, where each message sent and each choice of a piece goes through every open path.
So the rate follows the bundles' length: 15 records gave 118,000 a second, and a restore's 31 gave 152,000. In one profile, sending pieces took a quarter of the sending threads' time, half of that in looking at every path for losses. An index of the paths by peer and by time is the next step.
A run of 2 million also spends a third of its time on reading the first pile and opening the window.

An export has 256 pages on their way. A page takes two round trips and its sender's upload cap, and is no longer than the part of a range that its lane covers. So a ring with few records in each range is listed more slowly than a full one.
