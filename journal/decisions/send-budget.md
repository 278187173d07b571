# One send budget, at a learned rate

## The problem

At 20,000 real nodes, a region's cut took three hot keys down for every reader, and 4% of gets still failed two minutes after it healed.
A traced run showed the members offering 12 to 24 MB/s to links of 1.25. The seals and promises that would have ended it waited in the
modem's queue, and were dropped with the rest. A dozen limiters each held one kind of message to "a twentieth" or "a quarter" of an
assumed 10 Mbit/s. None knew of the others, and none was right on another line.

## The simulator had to show it first

It had been tuned against an easier world. It spread popularity over 100,000 keys a node, and the load tool over the 250 that it loads, so
its hottest key was written 11 times less often. Its modem held 250 ms and the emulator's 500. It also told the core the line's true rate.
With those mended, 0.2.0's read path gives this at 20,000 nodes (`--keys 5000000 --records 200000 --ramp 10 --warm-up 10 --seconds 20`, one seed):

| | gets, p50 / p99 | cold keys' p99 | writes |
| --- | --- | --- | --- |
| Simulated, as published | 131 / 288 | 245 | 185 / 349 |
| Simulated now (e28b2df) | 136 / 372 | 246 | 185 / 348 |
| Real | 147 / 358 to 380 | 251 | 192 to 196 / 355 to 358 |

## How to learn the rate

| option | why not |
| --- | --- |
| Take it from the flows, which measure it | A hot key's member may never have sent a flow. Flows are not simulated, so the simulator would run other code than the node. |
| Send a padded train at the start | 300 KB to tell 50 Mbit/s from 10 through 10 ms of jitter, and it goes stale. |
| Use the round trips of the node's own requests | A member that drowns is answering, not asking. What it does ask goes to strangers, whose usual round trip it doesn't know. |
| A window, with pings as acknowledgements | It stalls when the pinged neighbours are cut off, which is when it is needed. |
| **Ping neighbours behind the traffic** | Chosen. 0.2.0 answers pings, it costs an ordinary node 1% more bytes (10,825 to 10,919 a second, simulated), and it is core code, so the simulator runs it. |

On a modelled line with ten times its rate on offer (`context/budget/tests.rs`), from 5 s on, at 0.5 to 3 Mbit/s with 0.5 or 2 s of buffer:
92 to 94% of the line is used, its queue peaks at 110 to 160 ms, and no vital message is lost. On a line that only drops (10 ms of buffer), 88% is used and 3% of vital messages are lost.

Wrong guesses on the way:

- **Rest after a cut, to drain the queue.** A rest long enough for a 2 s buffer starves requests whenever the queue is the household's. Cutting deeper
  for a longer queue drains it too, and the longest queue from 4 s into a flood fell from 1,090 ms to 320.
- **The ping goes first in its burst.** On a line that drops, it then always found the room that had just come free, and saw no loss. It goes last now.
  Then all of them were lost, no answer came to show it, and the rate stood still for ever. Hence the cut after 32 silent pings.
- **A ping that a later one passes is lost.** While a queue drains, pings sent far apart arrive together. Its late answer went on to the ring as if it were the ring's.
- **Any queue is a reason to slow down.** A stall of the processor, or the household's upload, looks just like a line that has shrunk to what the node is sending. A quiet
  node would be held to its own 9 KB/s. So a node that sends under 32 KB/s never cuts.
- **15% of pings lost means a full line.** An owner whose line lost 6 to 10% at random passed that by chance, fell to the floor, and refused 441 of 12,000 puts. At 40% it
  refuses none, and a line that only drops is still found, since what was lost before a cut no longer counts after it.
- **A neighbour that is cut off counts for nothing**, as it answers no later ping. It does once the cut ends, and all that it had missed then counted as this line's loss. Healthy
  nodes cut their rate and refused requests, which a check from outside found. At most three losses in a row count now.
- **A write waits for all that is more urgent.** It takes turns with them. An owner on 0.5 Mbit/s that was moving eight ranges refused writes for a queue of ballots that they
  would have passed (one seed in 155,000).
- **A limit is worth keeping for a minute.** One seed in 15,000 then refused a burst of long puts just after a throttle had ended. A quiet node learns nothing new, so it now forgets.
- **A quiet node need hardly ping.** Pings are 2.6% of a loaded node's messages, so I tried one every 5 s while it sends a trickle. Its neighbours' usual round trips were then stale
  when a flood came, the queue passed for distance, and a line of 0.5 Mbit/s stayed at 516 ms. Not kept.

At first heartbeats and ballots shared one queue that never yielded. One seed in 5,000 then never mended its ring: ranges with no quorum filled a slow line with probes, and
the node's pongs waited behind them until it was held dead. What is urgent can flood too, so now every kind takes turns. With strict priority, a member that is always full would also pass on no news. Deadline order shares a full line
by what each class offers, so a flood wins. Weighted turns do neither.

## What the queue gains by itself

Simulated, one seed each, with 0.2.0's hubs and retries on both sides (e28b2df against dde84bf). All rows have
`--records 50000 --ramp 4 --warm-up 3 --churn none --workload flash --rate 20000`, and a cut is of eu-west for 20 s.

| flags | measure | without | with |
| --- | --- | --- | --- |
| `--nodes 1000 --uplink 5 --keys 50000 --seed 18`, cut | served from 10 s on | 80.3% | 99.2% |
| | the busiest node's offer | 7.1 MB/s | 0.6 |
| The same with `--keys 50000000` | failed or over 1 s | 3.8% | 0.42% |
| `--nodes 2000 --uplink 2 --keys 200000000 --seed 5`, no fault | failed or over 1 s | 29% | 18% |
| | failed writes, of 59,000 | 1,555 | 80 |
| `--nodes 4100 --keys 50000 --seed 15`, cut | served from 10 s on | 99.90% | 99.91% |
| | p99 of gets, the cut's first 10 s included | 484 ms | **758** |

So the queue ends the collapse and shields other keys, but it can't make a member's line faster: the third row needs [readers who are told a rate](hot-keys.md).
The last row is its cost. In that run the news of the cut was sent in bursts that a 10 Mbit/s line could carry and a node that starts at 4 could not, or so I guess; I did not trace it.
Calm rings don't notice: at 1,000 nodes gets are 129 / 244 ms with it and without.

## Writes

A busy owner refused with the whole route, 750 bytes, and the entry node then canvassed all seven members for seven more. It now says "later" in a few bytes,
before it touches the disk. 0.2.0 ignores that word for a write and sends it again, so the owner remembers the write as refused, and the repeat gets a plain refusal. That needs no new field.

At first a `Submit` was charged but never queued, since it carries the time that its client has left. A gateway under a bulk import then flooded its modem with them, and lost the ring.
It waits now like all else, and that time is lowered as it leaves.

## Refusals that cut a claim to pieces

Seed 8400682652 stayed slow after its crush had ended. A member that had promised a newer ballot refused each write by naming that one key, so the owner gave up its claim a key at a time.
The claim ended in about 20 pieces, each with heartbeats of its own, and those alone filled a slow line. A refusal now names all that the member's slot shares with the claim.
The seed runs as before up to the crush, and then recovers. `one_refused_write_ends_a_whole_claim` is its story.

For a while a crushed ring was read back four keys at a time, on the guess that fifty at once were a second overload. With all at once, none of over 2,200 crushed seeds failed.
