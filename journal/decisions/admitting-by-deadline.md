# Admitting by deadline

[The first design](overload.md) had two windows, one for one network and one for an internet. This replaces both.
[docs/internals/overload.md](../../docs/internals/overload.md) has the rules.

## The problem

Given three times its capacity, a ring on one network served a fifth of it, or nothing. Across an internet, a flood left most writes unknown.

All runs here put a whole ring on one core of a shared virtual machine, and load it over the Redis port: 7 nodes on loopback, or 16 on an emulated
`wan.json`. One build's rate varies by a third between runs, so only large differences mean anything. Rates are requests served a second.

## One network

| build | offered 12,000 | 16,000 to 24,000 | 70,000 to 130,000 |
| --- | --- | --- | --- |
| With the send budget, before any of this | 4,900 of 8,000 | 0 | |
| One window, which refuses at half the deadline | 5,400 | 3,800 | 4,800 |
| The same, with the shortest round trip kept for ten minutes | 12,000 | 13,600 | 12,800, and 1.7% of writes unknown |
| Strain in place of that, and refusal at the ports | 12,000 | 15,500 | 16,500, none unknown |
| Gets of one key share a place in the line | | 20,000 to 24,000 | 17,400 to 28,800, none unknown |

The window was not the fault. Round trips held 50 ms of queue for the processor, so the ring took itself for an internet. It then sent spare copies and
receipts, and the budget took the same queue for a full uplink and throttled loopback.

| to tell a queue from distance | verdict |
| --- | --- |
| A longer memory of the shortest round trip | Any overload can outlast it, and a new path is noticed as late. |
| Believe only steady round trips | Not built. A window keeps a standing queue steady too. |
| The kernel's timestamps, and the peer's holding time in each reply | Exact, but it needs a new wire format, and 0.2.0 would not answer so. |
| Freeze it while the thread is busy 30% of the time | Built first. Rounds of 0.2 ms then explained away a real 20 ms, and `hot-key` flapped between the two modes. |
| **Freeze it while round trips are within 16 of the thread's rounds** | Chosen. The scheduler's own figures give the round. |

A gateway that floods others is not strained itself, so a busy node also waits a second or two before it believes a longer path. No run has measured that case.

## An internet

| build, offered 20,000 | served | writes unknown |
| --- | --- | --- |
| 0.2.0 | 1,400 | 41% |
| One window, with the budget as it was | 200 | 0.8% |
| The gauge ignores delay while strained | 1,500 | 4% |
| The gauge never cuts | 2,000 | 3.7% |
| The burst, the gauge and timeouts allow for the round; the ports refuse | 2,500 to 3,000 | 0.3 to 0.9% |
| Also one place for a hot key | 1,700 to 4,900, by how many relays had begun | 0.1 to 4.9% |
| Also no relay to a node that was just heard | 3,400 to 4,700 | 0.6 to 3.2% |

A thread that runs every 100 ms, and may send 20 ms' worth each time, uses a fifth of its rate. The gauge then sees no reason to raise it. That, and not the
cuts alone, held nodes to 85 KB/s. One relayed retry starts a detour, which doubles all that two nodes exchange, and the slowed clock makes it last for seconds.

Those runs had all followed a milder overload. The first flood after calm was far worse, since every node began 256 requests at once, and only answers
that were served, and slow, could halve that. Each figure is one flood of 15 s.

| change, by itself | writes unknown: first flood | later floods |
| --- | --- | --- |
| None | 5.5, 6.2, 13.2% | 0.5 to 2.7% |
| A line of 0.5 s in place of 1 | 13.9% | 0.4, 1.4% |
| A write's resends go by real time, not the slowed clock | 8.4, 16.5% | 1.6 to 4.9% |
| Slow answers also shrink the window's earned part | 3.2, 15.8% | 0.1 to 3.7% |
| No attempt begins with under 60 rounds left | 8.7, 12.6% | 0.4 to 2.1% |
| **The fixed part is 16 as soon as rounds take 10 ms** | 0.4, 0.1% | 0.1, 0.2% |

Only the last was kept. The others were a few lines each, and are not in the history.

It has a price. Offered 4,500 a second, the ring serves 2,500 to 3,100, where it served 3,100 to 3,700 without this and 0.2.0 serves 4,200. The likely
reason is that a wider window shares more datagrams and syncs. Letting the fixed part grow back slowly while answers are prompt has not been tried.

## A hot key

In the `hot-key` scenario 750 to 2,900 requests for other keys were refused. The hot key's gets cost nothing once they began, but they stood in the line, so
it seemed seconds long. Its writes were slow, which halved the window to 16, and then filled that. Both now take one place, and three runs of three passed.

## Memory

A connection's window followed the lengths of the values that it had lately read. After 3,000 short gets, 1,024 of 1 MiB began at once.

| option | verdict |
| --- | --- |
| Reserve 1 MiB for every get | 96 gets in flight for the whole node |
| Members leave records out while their queue is long | Not built. The entry node would find out by timeouts. |
| **The entry node asks for no more bytes than it has room for** | Chosen. Reports already give the length, and a get could already fetch a record afterwards. |

Peak memory fell from 589 MiB to 174, and of 1,500 pipelined gets 1,444 or more were served, where 334 were. A member is bounded only by how many
entry nodes ask it at once.

## Wrong guesses

- That the simulator's retry of `overloaded` hid requests that waited too long. The refusals came from the seed's own cap of 100,000 held bytes, against a burst of 40,000-byte values.
- That the fixed part of the window could go. A disk that takes 100 ms to sync needs it, as 60 ms' worth of what is finished then shrinks to nothing.
