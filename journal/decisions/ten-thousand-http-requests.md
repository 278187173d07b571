# Ten thousand HTTP requests in flight

**Problem.** 68,000 requests a second across an internet are about 10,000 in flight. The port took 4,096 connections, one request on each, on one thread, at 36 µs a request.

## Threads and connections

A gateway's ports now have three eighths of its cores, and 16,384 connections. Other nodes keep one thread and 4,096. The threads steal work from each other.
To give each connection a thread as it is accepted would have spared that, but a few long connections of HTTP/2 or Redis are opened before any load shows.

## HTTP/2

Hyper's own server would have been ten lines. By reading, it would have lost these guards, so the port drives the `h2` library itself, with one task for each connection.

| what the library does | what that would cause | what the port does |
| --- | --- | --- |
| It reads all that has come before it hands over a stream. | A write that waited through a pause takes the date of a newer one, and lands late. | `wire.rs` allows one read, and the next only when the streams have run. |
| It cuts a `#` off a path. | A delete of `a#b` deletes `a`. | `paths.rs` reads each path that is spelt out. It needs no table, as it refuses all later streams. |
| It keeps replies until the client's window opens. | The socket never blocks, so no timeout sees a client that takes nothing. | `unsent.rs` charges them to the pool, and closes a connection that stalls. |
| It limits streams for each connection. | Each has 16 KiB free of the pool, so memory has no useful bound. | All streams share 96 MiB. |
| It takes a stream's bytes whether or not they are wanted. | An upload can't wait in line for memory. | It is refused with 503. |

It also flushes after each body, so `wire.rs` gathers a turn's replies into one write.

## Past the limit

Four nodes on one core were offered puts of new keys. Figures are those served a second, until the last answer. The machine was busy, and the ring's best was 2,100 to 4,500.

| offered 25,000 a second | refusals at once | with `lobby.rs` |
| --- | --- | --- |
| HTTP/2, 8 s, one run | 377, and 50,163 writes ended unknown | 2,934, and none |
| Redis, which has no lobby, in the same two rings | 4,482 | 3,470 |
| HTTP/1.1, 8 s, in those too | 2,438 | 1,491, and 842 unknown |
| HTTP/1.1, 6 s, three runs in turn | 1,588; 1,690; 1,561 | 1,827; 1,946; 1,906 |
| Those three rings at 5,000 a second | 2,126; 2,120; 3,060 | 2,205; 2,411; 2,125 |

The lobby refuses 200 requests a second at once, and has the others wait up to 2 s for room. I had guessed that refusals were all of HTTP/1.1's trouble. But its client answers a wait by opening
connections, up to 16,000 here, and a full port accepts each to close it. **So HTTP/1.1 does not yet level off reliably.** Pacing accepts was not built: health checks would wait in the same queue.

## Peak throughput

Three nodes on two cores were offered 70,000 Redis requests a second, once each. Release 0.3.0 served them at 25.6 µs each. This build served 32,000, at 40.4 µs with the cost of its refusals.

| share of the profile | |
| --- | --- |
| Threads: protocol, ports, syncs, upkeep | 70, 20, 6 and 3% |
| `memmove` | 12% |
| Encoding; decoding. A busy key's record has 16 notes. | 10%; 5% |
| B-trees; the allocator | 9%; 7% |
| A future and a channel for each request | 4% |
| Reading the clock in the ports; hashing keys | 0.9%; 0.7% |

So batches between threads would save about 4%, where 15 to 20% was expected, and were not built. Nor was a leaner HTTP path. The loss since 0.3.0 is likely in the protocol's thread.
Short values are now encoded in one pass. Next would be to keep a trail's notes encoded until one is needed, and to find the callers of `memmove`.

## Memory

`h2load` kept 10,000 gets of one key in flight at a gateway, 600 ms from three members, for 100,000 requests. Each figure is one run's peak.

| MiB | plain | TLS |
| --- | --- | --- |
| HTTP/2, 10 connections | 109 | 105 |
| HTTP/1.1, 10,000 connections | 280 | 356 |

None failed in those runs. Two earlier runs of HTTP/1.1 with TLS, on a busier machine, lost 51,420 and 820 requests. `h2load` was short of processor time in the third, so its handshakes may have timed out. That was not traced.
