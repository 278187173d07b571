# Long values, and a write's lost packet

## The problem

On real links at `720acaf`, 54% of 1 MiB puts failed. The owner sent six whole copies, which is 5 s of a 10 Mbit/s uplink, after 0.84 s from
the entry node. Timeouts meanwhile queued more whole copies behind them.

**Roofline.** One copy on one uplink is 0.84 s. A quorum needs the value on four nodes, and the answer needs about five one-way delays
(70 ms each on average). So about 1.2 s if every uplink carries one copy at the same time.

## Options

| option | uplink of the busiest node | time for 1 MiB, by arithmetic |
| --- | --- | --- |
| Star from the owner, nearest three first | 6 copies | 0.84 + 2.5 s and delays |
| Binomial tree, store and forward | 3 | 0.84 + 1.7 s and delays. Not built. |
| Stripes: the owner gives each member a sixth to pass to the rest | 1 | As a chain, but 36 flows, and one dead member delays all. Not built. |
| **A chain in 16 KiB pieces, from the entry node on** | 1 | 0.84 s and delays |

Star and chain were both run on the same transport, with 48 nodes on real links on one machine, 60 puts of each size, one run each:

    ringkeep-load bench links --nodes 48 --measure calm,long --seconds 60

| | 64 KiB: median, worst | 1 MiB: median, worst | failed | other keys' p99 beside 1 MiB: gets, writes |
| --- | --- | --- | --- | --- |
| Star (`4be1695` with `piece_len` above 1 MiB) | 444, 1,045 ms | 4.0 s, never | 6 of 60 | 272, 378 ms (calm: 247, 350) |
| Chain | 359, 600 ms | 1.45, 2.52 s | 0 | 251, 331 ms (calm: 247, 326) |

The star stays in the code for rings on one network.

## The design

The value is named by its key and SHA-256, and travels apart from the protocol's messages. These go with the value left out, and the
receiver holds one until the value is whole. To the roles that is only a late message, so nothing in the rules changed. It also lets the
entry node begin the chain before the owner has ordered the write, and lets a redirected write go to the next owner at no cost.

A chain is as slow as its slowest link, and a dead node breaks it. Three repairs were weighed:

- The owner tracks each member's progress and re-routes. The most code, and it needs progress reports.
- A marker sent behind the pieces shows that all before it have arrived or been lost. It needs strict order from the transport.
- **A member that gets the message again, and still lacks pieces, asks its sender, from the last piece backwards.** If the chain is
  only slow, the two streams meet in the middle. It asks for one piece, and then four for each that proves to be news.

One trap: the transport sent the shortest message first. A piece that is asked for has no chain list, so it would have overtaken the queue and
set off the whole copy again. The transport now orders by power of two.

## What is left

On 2 Mbit/s uplinks one copy takes over half of the 10 s deadline. With 24 nodes and a 1 MiB put every 4 s, which with the usual load fills
about three quarters of each uplink, 5 of 10 failed: one was refused at once, and four ended as unknown. The entry node can refuse only for
its own queue. Other keys' requests did not fail (gets' p99 267 ms).

## One lost packet

Of a write's hops only the first has no spare: a lost `Accept` or receipt just makes the fifth member count. At 0.5% loss that one hop is half of the
slowest 1%, and each such write waited for a timeout of about 400 ms. A short write now goes twice, 2 ms apart so that the copies are in two packets.
By calculation it costs about 270 bytes a second for each node. Sending the spare through a relay would also hide a cut path, but takes twice the packets and starts a detour.

Under `rough` churn 1% of pairs can't talk. A write's relay used to be chosen among the members that had answered, and none had been asked before the
first timeout, so the relayed copy went at the second. It now goes at the first, through the nearest member. Simulated, 1,000 nodes, 29,000 writes, one run
each: writes over 1 s fell from 127 to 42, and all requests failed or over 1 s from 0.055% to 0.024%.

## Refused on a calm network

Eight puts of 1 MB at once, into a fresh ring of three on one network, now and then got a 503. The entry node was also the owner, so it had 10 to 12 MB queued, and it judged the next put by the first guess of 10 Mbit/s, or by a rate that a wait for
the processor had just cut. A tenth of a second later the rate is 30 MB/s. A put now waits up to a quarter of its time, unless queues have agreed on the rate. The clock is also read for each piece, since with one reading for 256 a sender that was
put off the processor took that for a queue. On two cores, with up to eight busy loops beside them, 2 of 20 rings refused a put before and none of 62 after.

Under such load a receiver's socket overflows, which drops votes too, and a long write's resend comes after 3 s or more. Six of those 62 had a put of 3 to 8 s, and in one, two puts ended as unknown. A smaller window for near peers may help, and was not tried.

On separate machines, the first puts of 64 KiB after a line had been capped took 1.2 s. Their burst was lost, and what got through was measured against the pause before it, which gave the lowest rate. In the model that mend takes the slowest from 1.4 s to under 0.6.

## A pass overtakes a long value

On 48 machines, the owners of puts of 1 MiB counted 7 to 38 MB as copied in two minutes, in whole values. A pass comes 5 s after any write. If a value is still in its chain then, the digests differ, and the owner sends each member its own copy. One owner's uplink stayed full for a minute,
and the failed puts that were logged were its own.

Putting the pass off, for up to 10 s, while a value is on its way took simulated copies from 12 MB to none. With that, and other changes, the same machines failed 0 of 64 puts, with a median of 2.5 s and a worst of 9.2 s, beside a repair. Other keys' p99 was then 306 and 370 ms. But in the
simulator's one seed the slowest puts got slower, and at 1 Mbit/s, or with three keys that were overwritten, sweeps still chased writes. So it was taken out again: see the commit "Put a pass off while a long value is on its way".
