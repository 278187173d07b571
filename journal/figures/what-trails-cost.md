# What trails cost

[Trails](../decisions/one-record-format.md) add notes to every record, and let an entry node [resend a write](../decisions/resending-writes.md), which removed [0.3.0's extra round trip](what-the-fixes-cost.md).
This compares `1b829de9` with 0.3.0 (`2b071f9`), so it measures all that lies between them, [relays](../decisions/relays.md) too, and no change alone. No node needed a relay.
The commits ran in turn, three times, on a virtual machine with 32 AMD EPYC cores. Every history was linearizable. The commands were `ringkeep-sim scale --nodes 2000 --records 20000 --warm-up 8 --seconds 20` and `ringkeep-load bench throughput --seconds 3 --rate 100000`.

| 2,000 simulated nodes, seeds 1 to 3 | 0.3.0 | `1b829de9` |
| --- | --- | --- |
| Gets, median in ms | 128, 128, 129 | 128, 128, 129 |
| Gets, p99 | 245, 247, 245 | 245, 247, 245 |
| Writes, median | 333, 334, 342 | 184, 185, 186 |
| Writes, p99 | 657, 674, 672 | 339, 349, 348 |
| Bytes that the median node sends a second | 9,181, 9,168, 8,923 | 9,004, 8,878, 8,647 |
| The mean node | 10,805, 10,750, 10,684 | 10,587, 10,441, 10,447 |
| The busiest, in KB | 161, 124, 110 | 161, 124, 118 |

The median write gains 150 ms, and a node sends 2 to 3% less. Writes and bytes still miss their targets.

| 6 real nodes on loopback, R = 3 | 0.3.0 | `1b829de9` |
| --- | --- | --- |
| Microseconds of processor time a request, at 100,000 a second | 48.6, 47.2, 45.4 | 46.7, 48.0, 41.9 |
| p99 in ms | 15, 23, 18 | 20, 30, 88 |
| Microseconds a request, at 200,000 | 24.2, 26.3, 24.2 | 26.4, 27.4, 28.6 |
| p99 in ms | 25, 51, 44 | 65, 96, and 8,736 requests failed |
| Thousands that failed at 400,000 | 0, 28, 19 | 215, 333, not reached |
| The peak in thousands a second, to within 10% | 367, 308, 200 | 218, 200, 109 |
| Seconds that the machine waited for its host's processors | 0.05, 1.7, 11 | 0.09, 0.12, 87 |

The third pair says little, as its host was busy. In the other two, a request at 200,000 a second cost 9% and 4% more, its p99 was 2.6 and 1.9 times as long, and the peak was 41% and 35% lower.
The cause has not been traced.

**A flaw in the method.** To save time, the simulator ran beside each search, and so did the 24 nodes of [the editors](../decisions/sets-and-counters.md#speed), from 18 s on. 0.3.0 has no editors, so only
the later commit had that neighbour, on other CPUs but the same disk. By the steps' lengths, those at 100,000 and 200,000 had ended by then, and the ones that settle the peak had not.
So the fall of the peak may be overstated. The search should be run again alone.

## Where the time goes

Six nodes on six cores, at a91052c1 and 0.3.0, with one run at each rate. The machine's other cores were full, so only the processor time is worth comparing.

| thousands of requests a second | 60 | 130 | 150 | 200 | 260 |
| --- | --- | --- | --- | --- | --- |
| Microseconds a request: 0.3.0 | 49.0 | 27.2 | 26.3 | 21.9 | 20.3 |
| a91052c1 | 44.4 | 30.7 | 27.5 | 23.9 | 22.3, and 12% were refused |

At 150,000 the protocol threads took 14% more samples, and the ports none. About half of that rise is in encoding and decoding notes, of which a hot key's record has sixteen.
Each write decoded them once more than it had to, as an updated record was read back from its row to be cached. It is now copied into the cache, and a list of notes takes only the room that it needs.
Reading rows was 8% of all samples, cache misses included, which bounds the gain. It was not timed alone.

Not tried: combining a key's writes on one network as an internet's owners do, and keeping notes encoded until they are needed.
