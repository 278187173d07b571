# A busy key's writers

## The problem

A key with 250 writes a second stayed down once its owner's line was full, for as long as the load lasted. [We had guessed](hot-keys.md#what-collapsed-then) that
its writers could not find the new owner, and should be told it as readers are told of heat. That was wrong. All figures here are simulated.

## Making it cheap to see

It had taken 20,000 nodes, a lucky seed and a quarter of an hour. Two things make it, and neither is the rest of the load: the key's own rate, and writers so many that
none remembers the owner from one write to the next. With 1,000 nodes it never stuck. `--keys 1` gives the top key all requests, so this takes about a minute of one core:

```sh
ringkeep-sim scale --nodes 4100 --workload contended --rate 3900 --keys 1 --records 2000 --ramp 3 --warm-up 5 --churn none --seed 1 --ordeal throttled
```

Its twin, `--uplink 3 --ordeal leave`, gives every member 3 Mbit/s. At the full rate on `homes.json`, one such owner collapsed with no fault at all.

## What an owner on 3 Mbit/s heard

| each second | arrived | why |
| --- | --- | --- |
| Writes | 600, with spare copies | Those that arrived were served in about 200 ms. |
| Canvasses | 550 | A full owner orders no receipts and combines for up to 100 ms, which outlasts a near writer's timeout. Each asked seven members for a route of 750 bytes. |
| Relayed copies | 900 | |
| Lookups | 2,000 | Every second canvass began one. It goes to the key's successor, which sheds the acknowledgement, so it comes back by other hops. |
| Pings | 2,000 | Each hop that was not acknowledged brought on a probe. Pongs go ahead of all else, and took 40% of a 1 Mbit/s line. |

A writer that had noted the owner as silent also waited for it to answer a canvass in person, and canvasses were the first thing that it shed.

## What each step gave

Of about 2,300 writes from 10 s after the fault, one seed each. The rows add up, and runs this near a collapse vary widely.

| change | throttled owner: failed; over 1 s | all on 3 Mbit/s: failed; over 1 s; p50 of gets |
| --- | --- | --- |
| None | 1,340; 985 | 5; 1,911; 990 ms |
| A canvass names its owner, and every member answers one that is right. No lookup while a majority does. | 0; 22 | 1,305; 1,034; 1,561 |
| With [verdicts by trial](bad-lines.md) | 82; 664 | 470; 1,634; 2,843 |
| Only the owner always answers. One holder is enough to put lookups off. Hot reads share what writes leave. | 4; 810 | 0; 2; 464 |
| The gauge halves on silence, and full members send no receipts | 19; 1,781 | 0; 0; 464 |
| A full node that refuses another's writes counts as choked. Four seeds. | 0; 0 | |

- **Every member answering was a mistake.** Those replies were charged to the key's share, and starved its hubs.
- **An owner gave half of its line to hot reads, whatever its writes took.** Its accepts and outcomes alone need 150 to 260 of 375 KB/s. Others can serve the reads.
- **The gauge took ten seconds to follow a line that fell to a tenth.** It lost 95% of its pings, and each answer began the count of silent ones anew.
- **Receipts held up votes.** They share a queue, so the owner sent the accept again, and the member all its receipts: 830 a second for 250 writes.
- **A slow node that had been deposed was never found slow**, since only an owner's refusals counted. It was handed the range back, and failed again.

## The gauge and its neighbours

A hot key's members are each other's ring neighbours, so two of a node's three pings may meet another's queue. One node on 10 Mbit/s was held to 198 KB/s. A queue must now
show in three pings running, and a second cut needs a queue that has grown or a lost ping. Our first form of that took "too few pings yet" for "no queue", and let the rate grow in a flood.
