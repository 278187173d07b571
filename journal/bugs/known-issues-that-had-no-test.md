# Known issues that had no test

Each was staged again. All figures are simulated, but for the disks' and the links'.

## Mended

| issue | cause | fix |
| --- | --- | --- |
| [A cut-off node refused a recovered range.](a-cut-off-node-refuses-a-recovered-range.md) | Its story had a side of 20 nodes, which a list of successors covers. With 60 of 300, about a sixth of gets failed, and with 80 of 400 a third. | For five minutes after word of a recovery, requests for recovered spans look their members up. Other keys are still refused within a second. |
| A keyed write got `overdue` for `cannot_tell`. | The orderer asked the members about its tag for 1.6 s, however soon the write expired. Its age was no part of it: the recorded client gave late tries a short fence. | It asks again only if the write has time for the answer. |
| [Requests starved a catch-up.](held-writes-flooded-the-uplink.md) | Their fetches filled its window. | It counts only its own. On full lines six runs settled in 68, 48, 47, 22, 34 and 22 s, against 68, 69, 47, 21, 44 and 22. |
| A newcomer on 160 kbit/s could not join through three seeds. | Each [welcome](a-long-welcome-outlasted-its-hello.md) needed 105 kbit/s, and they share the line. | Each 4 KiB has 5 s, which is 7 kbit/s. Greeting the seeds in turn would let a dead one delay the rest. |
| `erase` said that replicas lacked a deletion. | The key had been written again. | Its replicas are said to hold it. |

Requests that come before word of the recovery are still refused. With a deadline of 2 s, a quarter of that story's first writes were refused as overdue too, and none with 4 s.

**A wrong guess.** That the starved catch-up was why a move does not end on a full line. At 500 puts a second on 10 Mbit/s, two runs of three had not settled after 90 s, with the fix or without. Every member had the records by then.

## Not seen again

One seed had once sent a copy of a write just after its deadline. A story now has every write resent until its time is up, on a throttled line. It passed 60 seeds, and fails at once if ended attempts stay in the queue.

A repair over real links had missed its target of 10 s plus 1.5 times its floor. `ringkeep-load bench links --measure crash --nodes 10` met it on a busy machine: 18 s against 20.5 with 150,000 keys, and 37 against 43 with 400,000.
That is one run of each, on another rig than the misses, so the issue stays listed.

## Still open, and now with tests

| issue | what shows it |
| --- | --- |
| A move on a full line | 250 puts a second on 4 Mbit/s |
| The reserve runs out. | Each restart on a disk that is kept full costs it 270 KB, so the 14th fails. Inodes did not run out in 30. |
| A recovery fills a disk. | 210 and 220 MB filled one of 400 MiB in four runs of four. 150 and 180 MB left over 30 MB. Its exit code of 4 [had been mended](full-nodes-that-lacked-nothing-were-not-seated.md). |
| A Redis read is refused late. | A read's time begins when its connection has room for it, unless all before it are stuck. Dating it by its arrival would let stuck keys fail the sound ones behind them. The recorded loads had short pipelines and a starved machine, so theirs may have waited for another reason. |
| Rare seeds, waits after 20 deaths, and weak hosts in a cut | Large or long simulations, which run only when asked for |

No range that stops until `recover` has a small fix. [Earlier trials](ranges-that-still-stop.md#attempts) lost safety, and a ring that never forms needs a new round of messages.
