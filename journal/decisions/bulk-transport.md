# Carrying copies and long values

## The problem

The emulator had no congestion window, and copies looked seven times faster than they were. Beneath a real kernel, CUBIC at 0.5% loss
carried 1.1 Mbit/s over 257 ms. On a slow uplink it did the opposite, and kept the router's two seconds of buffer full. A value for a
stranger also paid for a handshake and a slow start.

## What was built

- **Eight TCP connections** for each copy: commit `f7d6884`, removed in `552deb6`.
- **Flows**: acknowledged, sealed datagrams on the peer port, paced by one-way delay (`552deb6`).

The three builds below share one core. Ten real nodes ran with delay and 0.5% loss beneath the kernel, CUBIC, 10 Mbit/s uplinks and
20,000 keys a range, on a machine that was busy with other work. IDs are random, so each run lost a different amount.

| | one connection (`dbefbad`) | eight | flows |
| --- | --- | --- | --- |
| A crash to full redundancy, s (MB) | 47 (70); 53 (86); 30 (82) | 24 (71); 29 (82); 24 (73) | 17 (56); 42 (89); 22 (80) |
| Nine puts of 1 MiB: failed; the others, s | 4; 6.5 to 7.2 | 3; 7.2 to 8.6 | 0; 3.0 to 4.6, and one of 8.1 |

`bench links --measure crash --keys 60000 --uplink 2 --buffer-ms 2000`, two runs each:

| | one connection | eight | flows |
| --- | --- | --- | --- |
| Wait in the worst home's uplink, p99, ms | 1,100; 1,619 | 1,997; 2,001 | 86; 66 |
| Gets, p99, ms | 1,223; 1,833 | 2,369; 3,204 | 274; 274 |
| To full redundancy, s | 24; 22 | 36; 32 | 22; 22 |

More connections cure the loss, and make the queue worse. Flows won on both counts.

QUIC was argued against here, and later [built and tried](transport-trial.md).

One copy then ran beside a household's CUBIC upload, through a `tbf` queue of 2 s with no other delay:

| uplink | build | ping beside the copy, p50 / p99 | the upload gets | the copy then gets |
| --- | --- | --- | --- | --- |
| 1 Mbit/s | `720acaf` | 1,821 / 2,048 ms | not measured | 0.84 Mbit/s |
| | flows | 12 / 40 | 0.87 | 0.20 |
| 2 Mbit/s | `720acaf` | 1,658 / 2,024 | not measured | 1.68 |
| | flows | 12 / 34 | 1.82 | 0.14 |

## The controller

- **A rate for the node, not a window for each peer.** Most transfers are short and go to strangers, and their bottleneck is the same
  uplink. So the rate is learned once. Sending values one after another also gets a quorum its copies in half the time.
- **The queue is drained, not held at a target** as LEDBAT holds it. Each new path would take a standing queue for its base delay, and add its own on top.
- **Parity for values.** 64 KiB is 56 pieces, so at 0.5% loss one value in four would wait a round trip more. One exclusive or in 16 costs 6%.
- **Loss counts only from 6 in 64.** A policer or a short buffer shows no delay, so loss can't be ignored altogether.

## Wrong guesses

These figures are from the model network in `flow/tests`.

- **Whose queue is it?** First, any calm path cleared the uplink. But chunks take turns, so the calm path was simply the previous one: p99
  waits were 187 ms at 1 Mbit/s. Requiring two peers to agree gave 137. Now another path must have been calm at a much higher rate, or be calm
  alongside. The price: if a node's very first copy goes to a slow peer, others take about 9 s to reach full speed.
- **Near peers set the pace of probing.** A rate raised by 60% for a near peer was then used for a far one, and waits reached 250 ms. The uplink now always grows as if news took 350 ms.
- **A stalling radio cut the rate to 4 Mbit/s of 10.** Three filters on the delay changed little, and were dropped. The cause was
  pieces written off as lost after a stall, against the mean round trip. With the latest one it gets 7 to 9.
- **A rate that had yielded stayed low**, since values were refused on it and nothing else tested it. Crowded receivers left a low rate
  behind too. On 48 separate machines, puts of 64 KiB took 1.14 s at the median, which is about what the lowest rate gives, and 4 of 39 puts of 1 MiB failed.
  A link delivers the same rate every time, and crowds don't. So a value now believes a low rate only if three findings, from two peers or more, agree within 15%.
  In the model, a value after such copies went from 0.72 s to under 0.25. This may also explain the run of 42 s above; that was not shown.
- **Jitter that keeps packets in order** looks like a queue under load, and 35 ms of it cut the rate to 0.3 Mbit/s. A short queue that returns at a much lower rate is now allowed for, and the rate is about 8.
- **Values that met at one receiver** took each other for a household, retreated and crept back, losing up to 5.9 s. Values now share, and lose 1.4 s at worst.
  On 12 separate machines with 10 Mbit/s each way, puts of 64 KiB then took 0.30 s at the median and 0.44 at worst, and those of 1 MiB 1.5 and 3.1 s. At twice the rate
  and beside heavy copying they took 0.52 and 2.3 s, and 3.9 and 6.7 s. Letting values bear a longer queue than copies, and a floor under small shares, gained little and were dropped.
  With a put of 1 MiB a second on 16 such nodes, three times the target's rate, a quarter to a third still fail.
- **A starved processor** cut the rate to 1.8 Mbit/s, as each late timer forfeited its time. Up to 25 ms of lateness is now made up, which gives 6.1.
- **Segmentation offload everywhere.** A firewall on the same host sees a run as one long packet, and a test's rule against those dropped every value. It is now used only above 4 MB/s, and not after a silence.

## The emulator

Flows are datagrams, so `RINGKEEP_EMULATE` now runs their real congestion control. A handoff of 100,000 keys took 13.2 s there, and 13.9 and 17.2 s on real links.
It has no downlinks, and still flatters TCP.
