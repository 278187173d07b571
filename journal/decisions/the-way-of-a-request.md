# The way of a request

> Superseded in part by [The protocol's thread only looks a lane's packets over](the-protocols-thread-only-looks-packets-over.md). Each lane's thread now keeps a hatch.

## The problem

One gateway served 43,000 of the 68,000 requests a second that it should, and each release since 0.3.0 had been slower on six cores.
Both profiles were flat. These are shares of all samples at `f4aa42a0`, by `perf record -g` on a shared AMD EPYC virtual machine.

| a gateway into 20,000 (`bench/gateway.py`) | % | seven members on six cores, R = 7 | % |
| --- | --- | --- | --- |
| Sending datagrams, of which the kernel has 18 | 30 | Storing accepts | 13 |
| Lanes | 26 | Reading rows, and checking cached ones | 11.5 |
| Reading datagrams | 17 | Of those two, prints, each of which encoded a trail anew | 7.4 |
| The ports | 16 | Decoding packets; encoding them | 7; 3 |
| The `ring` thread | 12 | The ports; syncs | 20; 12 |

Across an internet a request lives for 130 ms, so at this rate its state has left the cache by each reply. Most of the gateway's own
time is misses, in no one place.

## What changed

| change | why |
| --- | --- |
| A trail's notes stay encoded (`types/encoded.rs`) | A busy key has sixteen. A member encoded them for its row and for up to five prints, and spelled them out to check descent and to remember dropped ones. Now it copies bytes, reads the last note, and makes one print for each row. |
| A connection has one mailbox (`node/reply.rs`) | A request had a channel, a future in a set, and five look-ups of its key. |
| The agenda is a hash table, and a heap that is mended only at its front | A reply cost two searches of B-trees, and two more to move its timer. |
| A lane prefetches for sixteen replies at a time, and a get for its seven members at once | Misses that overlap cost about as much as one. |
| A request's ID is hashed once; a write uses the lane's memory of placement; a shard says whether it lists an outdated node | Each was a hash or a chain of cold records for every request or message. |
| A *hatch* is a thread with its own socket on the node's port, which reads, and sends by `sendmmsg` | Four senders contended for one socket, whose 4 MiB dropped 63,000 replies in 4 s at 40,000 requests a second. |
| Datagrams are decrypted outside the transport's lock, with a key that is expanded at each use | A cached cipher was 600 cold bytes behind two pointers. A peer now keeps only that key, and streams and endorsements have a small cache of agreed secrets. Without it, an overloaded ring repeated an agreement for each relayed write. |
| A gateway asks for huge pages | Its heap is a few hundred MiB, and is read at random. |
| A crowded member's rounds may take 3 ms, not 1.5 | More gets share a check, and more writes a sync. |
| A new gateway measures its position at once | It waited up to two minutes for its turn, and meanwhile took each value from all seven members. |

## Overload

The window allows a request 60 ms and two round trips, so a gateway that was short of processors kept over 100 ms of work in its own queues.
Replies then seemed late, gets asked more members, and late pings cut the send budget.

Now a hatch reads before it sends, so any shortage shows as unsent packets. A lane begins up to 256 requests in a shift, and fewer in
proportion to those packets. That also bounds a shift, and a round of `ring`. The excess waits in the line, where it costs nothing and can be refused.

The same window shrinks for ever if answers take over 60 ms and two round trips for any reason, as on members whose machines are busy. A few
requests for each member can't be that reason. So a lane has a further place for each four members. That is safe only beside the limit on a shift.

## What was not built

**Lanes that read and send for themselves.** Every packet still passes `ring`, which checks for lost time, hears postmarks and keeps the budget.
That keeps one path for members, gateways and the simulator.

**Wrong guess:** that four threads could both send and read. They were the limit at 50,000 to 66,000 requests a second, with a third of the cores idle. There are now eight.

[The figures of 0.5.0](../figures/figures-of-0.5.0.md) have what all this gained: over half again for a gateway, and nothing on six cores.
