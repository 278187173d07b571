# Rounds and threads

**Problem.** Ten times etcd's rate is about 530,000 requests a second on 6 cores, or 11 µs each. With the new engine and shared checks a ring
reached 168,000. Figures are from `ringkeep-load bench t7` on a 32-CPU virtual machine with nothing else to do, unless they say otherwise.

## The roofline

Calculated, for 88% gets of 500 bytes at R = 3. The unit costs are estimates for the test host.

| work a request | µs, one request at a time | µs, in large batches |
| --- | --- | --- |
| The client's socket: a read and a write | 5 | 1.3, at four requests a connection |
| Parsing, hashing the key, writing the reply | 0.5 | 0.5 |
| Crossing to the protocol's thread and back: two wakeups, or some twenty cache lines | 10 | 1.5 |
| Datagrams to the owner and its quorum, at 4 µs a send and receive | 20 | 0.3 |
| Sealing, opening and copying 650 bytes | 0.7 | 0.7 |
| The record: a few cache misses, or one read from the page cache | 0.4 to 2 | 0.4 to 2 |
| 12% of three writes, with their syncs | 15 | 1.5 |
| In all | 52 | 6 to 8 |

So the target is within the roofline only in large batches. The generator spreads a node's requests over up to 192 connections, so four a connection
takes 10 to 15 ms.

## The cores were full at every rate

| offered a second, at 8b5d5cd | 50,000 | 100,000 | 168,000 | 300,000 |
| --- | --- | --- | --- | --- |
| µs a request | 94 | 49 | 30 | 18 |
| p99, ms | 10 | 35 | 74 | 342 |

A thread that wakes for each request takes all the CPU that it can get. Batches grew only by waiting for the scheduler, at each of a request's
several hops. Now a busy node spaces its rounds on purpose (`crates/node/src/rest.rs`). The ports' rounds are half of the mean wait apart, at most 8 ms,
and the protocol's an eighth of that. The mean wait comes from Little's law, so no request is timed. Under 32 open requests there is no rest.

| highest rate with p99 under 100 ms, one search each | R = 3 | ten times the keys | R = 7 |
| --- | --- | --- | --- |
| 8b5d5cd | 168,000 | 164,000 | not run |
| d9797d5, with rests | 273,000 | 183,000 | 138,000 |

Rests do nothing for HTTP, where a connection has one request at a time: at 65,000 a second, p99 was 107, 156 and 105 ms before, and 231, 106 and 40 after.

## One thread or two

f59ee42 runs the ports and the protocol on one thread, and 2b48cf4 on two. Three runs each, in turn; p99 in ms.

| offered a second | one thread | two threads |
| --- | --- | --- |
| 250,000 | 32, 25, 22 | 55, 43, 38 |
| 330,000 | 104, 169, failures | failures, 78, 85 |
| 80,000 over HTTP | 40, 28, 19 | 240 with failures, 168, 128 |

With a core for each node, one thread waits less, above all over HTTP, and costs no less CPU. Two were kept. One would bound a node at one core, where
an import now uses 1.4, and a client's TLS handshake or long JSON would delay every peer's vote. Splitting the protocol itself by range was not built:
ranges share one journal, and its thread took only half a core at 300,000 a second.

## What is left

At 330,000 a request takes 17 µs. At 300,000, the protocol's threads took 48% of the cores, the ports' 36%, syncs 7% and merges 1%. Copying (8%) and
allocation (8%) lead, and their callers are spread thin: they look like misses on lines that the other thread wrote last. Past the limit the rate falls
to about 190,000 answers a second, and the rest are refused.

## A quiet node

An idle node's protocol thread woke 22 times a second for 7 datagrams, at about 75 µs each with cold caches. The runtime's timer wakes at each level of its
wheel, and again for a timeout that an answer had made needless. A `timerfd` that follows the core's next timer both ways does neither. Rings of 60 side
by side, on a busy machine: 0.151% of a core fell to 0.140%, and a request at Tidewell's rate from 2,609 µs to 2,404. The rest is the datagrams themselves.

**Wrong guess:** that the engine or the digests made ten times the keys slow. At equal rates a request costs 2 to 3 µs more, and no function of theirs is over 3%.
