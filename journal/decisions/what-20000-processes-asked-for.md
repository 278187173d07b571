# What 20,000 processes asked for

**Problem.** [At full size](../figures/where-the-time-goes.md#the-first-run) the p99 of gets was 470 ms against a floor of 245, a request cost 4.9 ms of processor time, and a node wrote 3.9 GB a day.

## Hot gets went to any hub

The top 100 keys were 68% of the slowest gets. **My wrong guess** was that a stalled hub had no spare. So `--stalling-hosts` was added to the simulator, and a second hub was asked early (commit "Try asking a second hub early, behind switches").

```sh
ringkeep-sim scale --nodes 20000 --keys 5000000 --records 50000 --ramp 3 --warm-up 6 --seconds 4 --churn none --hosts 125 --cores 16 --stalling-hosts 19 --seed 1
```

| a second hub is asked | p99 of gets; of cold ones | with no stalls |
| --- | --- | --- |
| At the timeout, as before | 297; 277 | 258; 246 |
| When the first's acknowledgement is 20 ms late | 299; 288 | |
| The same for the second | 296; 273 | 254; 246 |
| And when an answer is 90 ms late | 296; 276 | |

Those are single runs, and differ by less than seeds do, so it was dropped. But stalls put all gets only 20 ms above cold ones, where the real run had about 100. Something else was at work.

The real waits of hot gets from eu-west had a spike at 450 ms, which is a round trip to Asia and a quorum from there. 4% of the entry nodes made 44% of those over 300 ms. Their hot gets were spread from 147 to 550 ms, as if to random hubs, and their cold gets were as quick as any.
That is how a node with no position behaves. Their share fell from 4.3 to 1.6% within two minutes, beside a second wave of news, five to seven minutes after the start.

A node's first survey fails if its machine is busy. The next waited for twice the gap that spaces out the ring's first positions, which is two to four minutes at this size, and 3 to 6 s in every ring that fits one machine. The simulator's large rings start with their positions.
Such a node has had its turn, so **it now tries again within 6 s.** The test is `a_node_of_a_large_ring_soon_repeats_a_first_survey_that_failed`.

## Processor time

| change | what it was, of the nodes' time | why |
| --- | --- | --- |
| The scrub's rest counts journals too | 3.5% at full size | A store with no tables read its journal from the device every 10 s, and left its records cold. |
| The folder is walked after 256 KiB or 30 s | 3% there, and most of the upkeep's 16% at rest | Any write brought on 200 system calls within 2 s. |
| A hot key's reader ranks itself without sorting | About 3% at full size | It sorted seven round trips for each of 255 nodes, on every get. |
| A shard of the table changes in place | About 18 µs a piece of news, by estimate from the calm profile | A copy touched 78 records. A cut is 5,200 pieces, and forming about 40,000. |
| A port with no connection marks its queue every 2 s | 8 of an idle node's 22 wake-ups | The kernel gives a new connection's age. The driver asks for a mark after a suspend or a pause, [which was why the pulse had stayed](../figures/cost-of-a-request.md#a-quiet-ring). |

**What stands in the way of 1.4 ms.** Three fifths of the time is the protocol's own code, and no function of ours has 3% of it. A wake-up takes 130 to 160 µs where the simulator's takes about 12, because nothing is in the processor's caches or predictors by then.
So it goes by the count of wake-ups, and a get needs ten of its eleven for its reads and their reports. The package's build takes about 30% off. What is left would need a reader that sleeps through the reports before its quorum's last, which takes a second socket and a bit outside the cipher. That would save about an eighth, by estimate, and was not built.

## Disk writes: not mended

At 2.8 writes a second on ext4, a member's device took 3.86 GB a day and 7.0 flushes a second.

| part | GB a day | could it go? |
| --- | --- | --- |
| A page of the journal for each write | 1.0 | No |
| A page of the witness | 1.0 | Not without [letting damage pass for a torn write](../bugs/damage-passed-for-a-torn-write.md) |
| Zeros ahead of the journal, which keep a sync from changing metadata | 1.0 | By writing over old journals |
| Other batches, and the file system's own journal | 0.9, the remainder | In part |

So **the target of 1.5 GB is below the floor of 2.0** that the promise of synced writes leaves, and so are fewer than 1.65 syncs a request. Writing over old journals would reach about 2.8. It would hold 48 MiB more on each disk, and keep deleted values there, [which now must go](wiping-in-place.md).
I judged that not worth a gigabyte a day. Linux 6.17's `FALLOC_FL_WRITE_ZEROES` may do it for nothing on some devices, and was not tried.
