# A gateway serves its keys in lanes

## The problem

One gateway with eight cores should carry 68,000 requests a second, which leaves one thread 14.7 µs for each. At 12,000 a second into 60 nodes, on a shared Xeon, the protocol's thread took 54.

I had expected sealing and system calls to lead the profile. The kernel had 4% of it, as a small ring packs many messages into a datagram. The rest was flat:
copying 6%, B-tree searches about 7%, and no other function above 4%. At 20,000 nodes a request takes 8.4 datagrams, which adds about 30 µs by calculation. So both the entry role and the socket had to leave that thread.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Several whole gateways in one process | Each needs a key, an admission and a table. Revoking one would miss the rest, and they join too slowly for a sudden load. |
| A socket for each lane | Peers keep one address for a key, and one replay window. |
| Only datagrams on other threads | Leaves the 54 µs. |
| Fork and join within each round | The serial part and the slowest lane must share the 14.7 µs, and one thread that loses its core stalls all. |
| Lanes that send for themselves | Each would need the checks for lost time and revocation, and a share of the budget. |
| **The node lends out a lane with its inputs, and takes back its effects** | Chosen. A lane reads no clock and sends nothing. The simulator runs the same shifts after random delays. |

A lane has a contiguous part of the ID space, so it meets only that part of the ring.

## What lanes must share

| what | how |
| --- | --- |
| A write's date | The node fixes it on arrival. Fixed in the lane, it would gain any missed time that was found in between. |
| The owners' window | An owner drops every serial below the lowest that a run calls open. Each lane names the lowest of all lanes, and counts one that is on a shift from where its count began. |
| Serials | The lowest three bits name the lane, and so route a reply. A lane's count passes the node's before each shift, and takes over [its leaps](serials-leap-at-each-request.md). |
| Vouchers for an owner of 0.3.0 | Only the node polls. A lane says whom it needs, and gets their word together with the reading. |
| The budget | The node holds every message. A lane has a copy of the waits. |

Long values, listings, the feed and operators' requests stay with the node. The ports, not the core, keep a connection's order.

## Figures

Real processes on 32 EPYC cores, at `283f8b49`. Two gateways share eight cores, and 64 nodes and the load have 24. Members' uplinks are raised to 100 Mbit/s, as so few carry the whole load.
The `catalog` load of 68,000 a second starts at once. One member is killed, and later one gateway. The table has the 12 s after that. **Each row is one run.** Every history was linearizable.

| | failed in the whole run | gets, p50 / p99 | writes | CPU a request | memory |
| --- | --- | --- | --- | --- | --- |
| Redis, lanes turned off | 34%, and 53% after the kill | | | | 241 MiB |
| Redis | 0 | 169 / 415 ms | 170 / 362 | 56 µs | 210 MiB |
| HTTP/2 | 0 | 199 / 465 | 262 / 778 | 70 µs | 276 MiB |
| Target | 0 | p99 220 | p99 360 | 40 µs | 1 GiB |

Of the 56 µs, the lanes take 28, the ports 15, the readers 6.4, the node's thread 4.3 and the senders 3.4. No thread is over 52% busy.
The ring's 24 cores were nearly full, so the waits may be its own. That was not traced.

In the simulator, at 300 nodes and 20,000 a second, gets take 108.5 / 169 ms with lanes and 106 / 167 without. Those two builds differ in other commits too.

An earlier run, into 150 nodes, had a median of 305 ms, and I suspected the lanes. It had 64 connections for gets, each over 100 commands deep, and Redis replies come in order.
The rows above allow 1,024 for each of the load's four threads. The ring's size and the node's tables changed too, so that is the likely cause and no more. That run cost 49 µs a request.

## What is missed

- **A ring of 20,000.** A real gateway served 11,000 to 18,000 a second there, on a virtual machine with 14% of its time stolen. No thread was full. Its budget stayed at 7 to 10 MB/s, which is what that rate sends. A second sample had it at 56 MB/s for 4 s, then cut to 6.8, and cut again every 2 to 3 s, down to 3. The cause is not shown. There are two suspects:
  - The gauge cuts again at any three late pings once it has a limit, and needs 1.2 calm seconds to regain it. It allows for the strain of the node's own thread, which lanes make small, and not for stalls of the others.
  - The machine's sockets dropped 155,000 datagrams for want of buffer in 14 s, beside 772,000 that were read. Which socket is not known. The node asks for only 4 MiB.

  I had blamed the delay line, which sends one receiver's datagrams from one thread. It was never late.
  [These were traced later](a-datagram-for-each-message.md).
- **The socket's path at full size.** The runs above sent 0.5 datagrams a request, not 3.7. Sealing and opening still share one lock. Keeping every busy peer's key, and boxing the agenda's machines, were not timed by themselves.
- **40 µs.** No tuning followed the split. Next would be a hash map for the agenda, a cache of each range's placement, and fewer copies of a report on its way to a lane.
- The round trips that lanes measure don't reach the node's review of its own position.

The core gains about 600 lines, and loses none.
