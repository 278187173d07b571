# What stops a small ring, and a gateway

0.5.0 seemed a quarter slower than 0.4.1 on six cores. The guess was each row's print, sum and past states. **That was wrong, or at most a twentieth of it:** at equal rates the two cost the same,
58 to 60 µs at R = 7 and 85,000 a second, and 27 to 30 at R = 3 and 180,000. They differed in the tail: p99 was 90, 51 and 60 ms for 0.4.1 against 162, 76 and 167 at R = 7, and 379 and 54 against 180 and 139 at R = 3.
No single commit was found for that. The causes below are in both releases.

Figures are from virtual machines of 32 AMD EPYC cores. Each change was a switch that one ring read as it ran, so that its variants met the same ranges and took turns. A step is 5 s.

## Each change by itself

| p99 in ms, each adding to the row before | R = 7, 100,000 a second | R = 3, 150,000 |
| --- | --- | --- |
| As it was | 236, 119, 184, 104 | 54, 79, 99, 90 |
| The scrub reads back what it drops | 246, 188, 256, 137 | 68, 73, 82, 93 |
| **Answers have ranks** | 125, 75, 113, 91 | 49, 49, 60, 72 |
| **A key has one place in a batch** | 83, 96, 187, 162 | 46, 38, 64, 43 |
| The upkeep at `nice` 10. Not kept. | 82, 95, 124, 101 | |

A request took 52 to 56 µs at R = 7 and 33 to 36 at R = 3 in every row. Two earlier sittings, at rates nearer the ceiling and on a disturbed host, showed no gain from any of these. Nor did huge pages, shorter rests, longer rounds, or flushes that were paced or staggered.

**Ranks.** A pipeline's gets of one key overlap, and the later was made again if it found another version. The hottest key changes over a thousand times a second, so nearly every such get took two turns, and all replies behind it waited. That is why gets were slower than writes.
An orderer now gives its ballot and the serial of its read. Its copy only moves forward under one ballot, so the later read needs no second. The model checks that as `two-own-reads`. I expected the median to halve too. It fell by a fifth to a third.

**The scrub** dropped whole journals and tables from the page cache, and read back 4 MB every 2 s. Hot rows then came from the device, some 450 wake-ups a second for each node. This disk is quick, so the mend shows no gain here. No slow disk was timed.

## What stops six cores

- **At R = 3, one thread.** A small ring's [IDs are random](../decisions/choosing-ids.md), and the longest of six ranges is 41% of the ring on average. At 210,000 a second one node's protocol thread was 92 to 100% busy, and the mean 58%. Each run draws new IDs, so one build's highest rate varies widely.
- **At R = 7, all seven flush and merge at once,** as they take the same writes. Each flush takes 100 to 230 ms, on cores that are full. No sync of a journal took 25 ms, so it is not the disk.
- **The work itself.** Six times etcd's 40,000 allows 25 µs at R = 7, and ten times 15 at R = 3. Near their ceilings the two take 48 and 26, against [a floor](cost-of-a-request.md#the-rooflines) of 6 to 8.

| % of the nodes' time, by `perf record -g` | R = 3, 200,000 a second | R = 7, 50,000, on a crowded machine |
| --- | --- | --- |
| The ports, a third of it in the kernel | 28 | 24 |
| The orderer | 14 | 8 |
| Reading datagrams; of that, decoding | 11; 8 | 10; 7 |
| The `sync` thread; the upkeep | 7; 3 | 8; 3 |
| Encoding, sealing and sending | 7 | 7 |
| Storing others' accepts | 6 | 8 |
| Rows that are not cached | 6 | 9 |

Prints are about 3% over all their callers, and SHA-256 under 2%. Encoding a row for the disk is 0.5% and encoding accepts 0.7%, so **encoding a record only once was not built**. Copying and allocation lead, at 7% and 6%, from dozens of callers.

## A gateway

Counters showed that an overloaded gateway's line waits for the limit on a lane's shift, and hardly ever for the window or the budget. Larger shifts let more gets share a read. Each cell is two steps of 4 s, offered 110,000 by Redis.

| requests that a shift may begin | thousands served; µs each | beside two busy loops, offered 100,000 | on another machine |
| --- | --- | --- | --- |
| 256, as it was | 85, 85; 83, 84 | 59, 60 | |
| 512, with twice the unsent packets | 81, 81; 89, 90 | 61, 61 | |
| 1,024 | 93, 91; 78, 79 | 66, 66 | 79, 80; 93, 92 |
| **4,096** | | | 86, 89; 86, 83 |

Played members never left a third of its cores idle, as real ones did, so that is still not traced. No real ring has met the new limit.

**100,000 by Redis** allows about 70 µs. At 90, the kernel takes 34% for datagrams and replies, lanes 21%, the rest of the hatches 25%, the ports 12% and `ring` 8%. The kernel and the cipher are thus 33 µs, and no function of ours has over 1.1%.

**68,000 over HTTP/1.1** allows about 105 µs, and it takes 117 to 126. The ports are 42 to 45 of that, and the kernel has about half of those. The marks that date connections are 2% of the whole. A full port searched all 16,384 connections for each newcomer, a fifth of the ports' time in an overload. It now searches once in 100 ms, which was not timed by itself.

**Gets with an age.** Rests are now 0.4 ms at most while a quarter of the answers come from the cache. Of 232,000 gets over HTTP, those that the gateway answered within 5 ms went from 27,000 and 26,000 to 109,000, 81,000 and 125,000, and a request from 85 µs to 93.
Only 50 to 58% were cached in these short steps, so the median falls between cached and far answers: 23 and 31 ms before, and 30, 36 and 7 after. The p99, 101 to 125 either way, is of far answers, and rests are no part of it.

## Beside 0.4.1

The full comparison with 0.4.1, with etcd, `wan`, the gateway and `bench/interfaces.py`, ran past its time limit and left no output. There was time to repeat only the searches by Redis, of `05405995` in turn with 0.4.1, on a calm machine.

| thousands a second, and µs each | 0.5.0 | 0.4.1 |
| --- | --- | --- |
| `r7` | 120, 45; 101, 53; 93, 58 | 78, 69; 71, 72; 85, 62 |
| `r3` | 218, 25; 200, 27; 168, 32 | 154, 35; 154, 32; 200, 27 |
