# Flows against QUIC

## The problem

[Flows](bulk-transport.md) had beaten TCP, but QUIC had only been argued against, for the cost of a first contact. And they had two faults:

- A line that delivered 10% of its packets 40 ms late failed puts of 1 MB, which TCP carried in 1.1 s.
- Behind a cable modem's queue management, a copy cut a household's upload from 4.8 Mbit/s to 0.7.

So flows were mended (`757eb06`), and copies and long values were also built on `quinn-proto` (`24da4db`, removed in `03aed1b`). There, each peer and
lane had a connection and each message a stream. Its packets went inside the sealed datagrams, which costs it 3% in bytes. It had a first window of 80 KB,
as flows do, and one of three controllers: quinn's CUBIC, quinn's BBR, or one that follows delay and bears random loss.

## The trial

Real processes in network namespaces of one 8-core VM, with delay, loss and queues beneath the kernel. All builds but 0.2.0 share one core. Each figure is one run, with its own
random IDs, so only differences of a half or more mean anything.

| | 0.2.0 | **flows** | CUBIC | BBR | delay | delay, taking turns |
| --- | --- | --- | --- | --- | --- | --- |
| A CUBIC upload beside a copy, Mbit/s of 5: PIE | 0.7 | **4.6** | 2.3 | 0.01 | 1.2 | 4.3 |
| The same, 20 ms of buffer | | **4.8** | 2.6 | 0.16 | 4.1 | 2.5, of 2.9 on a busy VM |
| The same, 500 ms | | **4.9** | 2.2 | 0.11 | 5.0 | 5.0 |
| Eight puts of 1 MB, no loss: failed; slowest, s | | **0; 2.0** | 4 | 3 | 5 | 0; 2.3 |
| The same with 30% of packets 40 ms late | fail | **0; 1.3** | | | | 0; 7.7 |
| 30 puts of 64 KiB: median, slowest, s | 0.39, 0.59 | **0.38, 0.61** | 0.84, 4.5 | 1.1, 3.7 | 1.3, 5.0 | 0.62, 1.3 |
| 30 puts of 1 MiB: failed; median, slowest, s | 0; 2.0, 4.9 | **0; 1.4, 1.6** | 24 | 9; 7.8 | 11; 7.7 | 2; 2.8, 6.5 |
| Other writes meanwhile, p99, ms | 440 | **357** | 6,105 | 4,146 | 410 | 381 |
| Handoff of 100,000 keys, s; failed | 13.3; 0 | **12.0; 0** | 14.1; 0 | 17.7; 15 | | 30.3; 0 |

The last four rows are `ringkeep-load bench links --measure long --seconds 45 --long-rate 0.67` and `--measure handoff`: 16 nodes, 0.5% loss, and twice the target's rate of long puts.

**Flows stay.** The reason is not the first contact, and not quinn. Between two nodes, on the emulator, it is as fast:

| ms for a value, 10 Mbit/s | flows | CUBIC | BBR | delay |
| --- | --- | --- | --- | --- |
| 1 MiB, 30 ms, no loss | 990 | 925 | 1,200 | 925 |
| 1 MiB, 200 ms, 0.5% loss | 1,080 | 7,200 | 1,890 | 1,250 |
| 64 KiB, the same: first, later | 161, 160 | 421, 312 | 715, 158 | 424, 240 |

A node has one uplink and many short transfers, and QUIC controls each connection alone. Six of them fill one queue, each learns the link anew, and none can tell the
core the rate. Making values take turns across connections turned 11 failures into 2. The next steps would have been one rate for all connections, parity, and a reordering window that adapts,
which is flows again, on top of a library. quinn also gives a controller only round trips, so a queue on the way back slows it too.

The trial favours flows in two ways. The core's timeouts for long values grew up with them. And the controller for quinn got one round of tuning, where flows have had many.

With flows and a downlink of only 10 Mbit/s, the handoff took 56.8 s with a longest wait of 0.9 s. Among 48 such nodes at the target's rate, the slowest put of 64 KiB took 0.48 and 0.57 s
in two runs. The slowest of 1 MiB took 5.9 and 4.5 s against a target of 5, and none failed. The likely cause is chains that meet at one downlink; that was not shown.

## Mending flows

These figures are from the model network in `flow/tests`, which now has PIE, CoDel and a CUBIC upload.

**Reordering.** A piece is sent again as soon as before, but counts as lost only 60 ms later, and a path learns how late its pieces come. With 30% late, a copy
went from 4% of the link to 80%. At first the losses that were counted late landed after the cut that they had caused, and caused another: values that met at one receiver lost 5.2 s.

**Making room.** The table has the upload's share of a 5 Mbit/s link, with 40 ms to its server and to the copy's receiver. Each row adds to the one above. The middle two are from a build a little before the last.

| | PIE | CoDel | 20 ms |
| --- | --- | --- | --- |
| 0.2.0 | 0.23 | 0.24 | 0.25 |
| After a cut, regrow slowly above 40% of the link | 0.54 | 0.24 | 0.28 |
| Cut for a queue of 3 ms that never empties | 0.90 | 0.31 | 0.97 |
| Cut deeper for a drop from a short queue | 0.96 | 0.85 | 0.98 |

A copy that has the link to itself pays for it: 86% of the link, where it had 91%. The default cap of 8 Mbit/s hides that on an uplink of 10.

What failed:

- **Any standing queue of 3 ms.** Households kept 90%, and jitter that keeps packets in order held a copy to 0.3 Mbit/s of 10. The margin now follows the spread of delays.
- **Any loss during a queue.** At 0.5% of random loss there always is one. Losses in a queue must now be 11 times as frequent as outside one.
- **Judging each path by itself.** With three receivers, each saw too little, and the cuts went to single paths while the uplink's rate grew back. The least delay over all paths is the uplink's own queue.
- **Slow regrowth only once a managed queue is known.** Fast regrowth kept the queue from ever standing, so it never became known, and some uploads kept 2%.

**Not mended.** An upload to a server 120 ms away keeps 12 to 92% behind PIE or CoDel, and half or less in 9 of 18 settings. It needs ten seconds to recover from a drop,
and each probe of ours causes one. A bug that cut the rate to nothing now and then had hidden most of that. Cutting to 75% on purpose did not help enough, and left a lone copy under 75% of its link.
Per-flow queues and policers were not tried beside an upload.

**A throttled line.** Values never fell below 64 KB/s, which is four times a line of 128 kbit/s. That floor now gives way while a third of the pieces are lost: of 20 values
of 20 KB, 17 arrive in 29 s where 12 did, with half the losses.
