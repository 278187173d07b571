# A gateway that sends a datagram for each message

`crowded.rs` has since given way to `bench/gateway.py`, and the cache of ciphers to [a key that is expanded at each use](the-way-of-a-request.md).

## The problem

A gateway that carried 68,000 requests a second into 64 nodes [served 11,000 to 18,000 into 20,000](../figures/large-runs-of-0.4.0.md#gateways-dont-carry-the-load).
There nothing shares a datagram, so that load is 290,000 datagrams a second out and 330,000 in, and every peer's state is cold.

Three stand-ins showed the limits on one machine:

| stand-in | what it has |
| --- | --- |
| The modelled line of `context/budget/tests.rs` | The gauge, with stalls and a full socket |
| `crates/net/src/transport/crowded.rs` | The real socket and sessions, against 20,000 peers that four threads play |
| Real processes, in a trial build (b6756c42 has its scripts) whose `poll_transmits` gives each read, write and reply a packet | One gateway into 42 members. It shares 8 cores with the load and its delay line, as in the large run. |

## The limits

| limit | how it showed | change |
| --- | --- | --- |
| The gauge cut at any three pings that were 60 ms late | With 90 ms of lateness for 0.3 s of each second, a rate of 3.6 MB/s fell to 2.3 in 8 s, on a line of 125 | Below |
| First contacts: a key agreement and a signature check for each peer, under the transport's lock | In the first 3 s the lock was held 89% of the time, and 6,000 to 7,000 replies a second were read | A gateway in a ring of 500 or more agrees keys ahead, with no packet. It takes a member's place in the table for its credential, as members do of each other. |
| That lock, when warm | About 2.5 µs a datagram by the profile, mostly cache misses. That allows 400,000 a second of 620,000. | Encryption is outside it, a peer holds its own cipher, and a batch's entries are fetched together. The table of addresses held 14,000, and thrashed. |
| The socket's 4 MiB | It dropped 18,000 to 405,000 datagrams in each of six runs | A gateway asks for 32 MiB. Once it is busy, it logs the setting to raise if it got under half. |
| The delay line sent one receiver's letters from one thread | That thread was 90 to 94% busy in five of six runs, at 17,000 to 30,000 requests a second | Letters are shared out by pair, equally long ones leave in one call, and a node posts many at once |
| Placement, worked out for each get | A quarter of a lane's profile, in a ring of 240 | A lane remembers it until those shards of the table change. A shard is searched without reading its records. |

The delay line was not the large run's limit, as its thread was 38% busy there. It would have been the next. Runs of equally long letters also reach the node's socket as one, so
an emulated run now flatters the cost of reading a little. `crowded.rs` does not.

## The gauge

A node with lanes that has lately carried over 2 MB/s waits a second before any cut, for a queue under 300 ms or for losses. It does not grow meanwhile.
From a limit under half of what it has lately carried, it climbs four times as fast. Other nodes are as before.

| on the modelled line | before | after |
| --- | --- | --- |
| The rate 3 s after a long stall, while short ones go on | 3.3 MB/s | 76 MB/s |
| The longest queue in a lasting flood, on 10 Mbit/s | 129 ms | 129 ms |
| On 20 and 50 Mbit/s | 98 to 117 ms | **313 to 331 ms** |

The last row is the price. No vital message was lost for it. A line that really shrinks is also overshot a few times in the next 10 s.

| option | verdict |
| --- | --- |
| Wait a second, however long the queue | Tried. A line of 50 Mbit/s with a deep buffer kept a queue of 684 ms. |
| Doubt a limit by what was carried since the last cut | Tried. A long stall cuts several times, so the doubt was lost, and the climb took 7 s. |
| Undo a cut when the queue vanishes faster than the limit allows | Not built. Jitter is a tenth of a span, so it would undo true limits too. |
| Have the driver measure each thread's lag, and the socket's drops | Not built. It can't see stolen time in a tunnel, or at a peer. |

Not built either: `sendmmsg`, which had saved only 5 to 13% of a send, and several sockets, since the lock and not the socket was serial. There is now a sending thread for each lane.

## Figures

Three runs each of `a451e1ec` and of it with these changes, on 32 virtual EPYC cores. The two ran on different machines of one kind, not in turn. No history was checked.

| | before | after |
| --- | --- | --- |
| `crowded.rs`: replies read a second, of 290,000 offered, in the first 3 s | 6,000 to 7,000 | 227,000 to 286,000 |
| The same, from 6 to 9 s | 29,000 to 32,000 | 272,000 to 291,000 |
| The trial build: `catalog` requests served a second, of 68,000 | 19,000, 27,000, 30,000 | **49,000, 52,000, 55,000** |
| Datagrams that its socket dropped | 18,000 to 303,000 | 0 |
| The gateway's CPU for a request served | 84 to 135 µs | 76 to 80 µs |

The run of 19,000 had a fifth of its time stolen. An earlier comparison ran in turn, with even keys and up to a third stolen: 10,000 to 20,000 before, and 16,000 to 29,000 after.

That one led to a last change: the socket's threads stay out of the lock's queue, where a sleeper can be handed it. By itself it took the lock's share from 69 to 84% down to 57 to 73%, and did not measurably raise the rate.
Apart from that and the gauge, **the changes were not timed one by one.**

In one further run of 20,000 real processes, two gateways carried 68,000 a second, and one served 43,000 on average. Its rate stayed at 89 to 115 MB/s, and no socket dropped a datagram.
Often a quarter of that machine's time was stolen. But it also refused requests in a second with little stolen and two cores idle. **That limit is not traced.** The suspect is admission's window, which shrinks as replies slow.

## What is missed

- **68,000 on eight cores that the rig shares.** Lanes take 21 µs a request, readers 18, ports 16, senders 14 and the node's thread 8. At the full rate that is 5.2 cores, and the load and the line would take 2.6 more.
  Those cores were 78% busy and the ring's 85%, so which was the limit is not known. Past it the median request waited about a second.
- **Overload still lowers the rate.** In two of the three runs it spent seconds at 11 to 23 MB/s, near what was being sent. A queue that stands for a second is believed, wherever it is.
- Opening is still under the lock. The lanes' and the table's gains at 20,000 are by reasoning, since the trial ring had 42 members.

The core gains about 100 lines, and loses none.

A reader may now take 8 MB of long datagrams in one turn, where it took 0.75. Commit c3f52419 bounds that again. It came after the checks of the release, and is not applied.
