# Faults on real processes

The simulator drives the core alone. It has no sockets, no storage engine, no client ports and no shortage of
processor time. `ringkeep-faults` runs the real program, and judges it only from outside.

## Choices

**One judge for every scenario.** A scenario is only a script of faults. Whatever it does, its record is then held
to every promise. Most failures below came from a check that the scenario was not written for: a status bug
showed up in the marathons, and needless 504s in a test of two archives.

**The judge has its own idea of placement.** `survey.rs` works out each range's rightful holders from the IDs and
host labels, and shares no code with the product. `ringkeep check` must pass as well, but is not trusted alone.

**Availability is judged request by request.** A budget such as "under 1% failed" would have hidden the 2 bad
requests in 12,907 that exposed the early 504s. A timeline says what was owed at each moment; in a split ring,
that depends on which side holds a majority of the key's replicas.

**Cuts are made inside the transport**, from a file that each node watches. That needs no root, and one-way and
partial cuts are a line each. The price is that a cut never reaches the kernel's TCP timers.

**Runs are not seeded.** Timing decides what happens in any case, so new IDs in each run find more than a seed
would reproduce. A failure leaves its history, logs and statuses instead.

## Can it fail?

Three flaws were put into the core, one at a time, and the short form of the named scenarios was run once.

| Flaw | Scenario | Result |
| --- | --- | --- |
| Restarted members count as fresh | `disk-forgets-write` | 97 keys not linearizable |
| | `folder-copied` | 235 keys not linearizable |
| A get trusts one report | `owner-paused` | 55 keys not linearizable |
| A new member answers from records that it has not been sent | `deletes-moved-back` | **not caught** |

By our reading the last needs two members without the records in one quorum, or a read in the moment after a
roster changes. Races that narrow are the simulator's work.

## What broke

No run of the unaltered program has given a wrong answer or lost an acknowledged write. What broke was service.
These runs shared 32 cores with other work, at load averages of 40 to 240, which is what brought out the third.

| Scenario | What was seen | Why | Cure |
| --- | --- | --- | --- |
| `overload-cpu` | Offered five times its 6,503 requests a second for 12 s, the ring served 12,826 in all. Others waited up to 12 s. | Each node took on 16,384 requests, seconds of work, while resend timers started at 25 ms. | Requests are admitted in proportion to what the ring finishes. |
| `marathon-*`, `replace-all` | A range at rest kept showing `moving`, on its owner alone. | Any slow write made the members doubt the owner. The owner doubted itself too, until its next beat. | A range stays settled through a passing doubt. |
| `marathon-crowded` | 28 writes got 504 with nothing but joins and leaves, about 1 s after they were sent. | An owner that stalled was overtaken, and the entry node gave up on it although it was about to answer. | A write is given up only once its owner is dead, or silent for 3 s. |
| `slow-clients` | 200 stalled connections made a good client's 1 MiB get fail. | They held the whole memory pool, and the newcomer was the one refused. | Memory is taken back from clients that sit on it. |
| `hot-key` | 20,000 gets and 200 writes a second on one key failed 14,181 requests for other keys. | Members' uplinks filled with the value, and then with resends. | Reads are paced and writes combined. That was not enough until resends had a budget, and gets that share a round left the admission window: see [hot keys](hot-keys.md). |
| `overload-network` | At `4c8bc61` the ring served 17,334 requests of a flood, and 10 to 25 s after it ended, writes still ran into the deadline. | Nothing slowed a node's resends when its uplink dropped packets. | The window halves on timeouts, and all resends share one budget: see [overload](overload.md). |
| `slow-clients`, 800 connections | The same again, and in one run 265 MiB of memory. | Pipelines that nobody read took back each byte as it was freed. | A client that asks again right after a refusal gets none of the last quarter. The pool went from 128 to 96 MiB. |

## The full run at `c5492a7`

It was run once, ten scenarios at a time, at load averages of 34 to 77: 45 of 46 passed, in 378 s. Both cases of a full
uplink now pass.

| Scenario | Requests | Failed | Healed in |
| --- | --- | --- | --- |
| `hot-key` | 397,449 | 265 | 8.6 s, after a kill |
| `overload-network` | 344,144 | 219,242, under five times its capacity | 0.5 s |

## Still failing

- **Large records keep their room.** In `deletes-free-space`, 120 s after 300 values of 1 MiB were deleted, the three
  folders took 305, 292 and 62 MiB for under 1 MB of records. Compaction is set off by the share of rows removed, not of
  bytes, and the scenario's background deletes reach that share only by luck. On an idle ring with 10,000 small records,
  the same deletes left every folder at about 400 MiB for the 120 s that we watched.
- In one run of `handoff-kill-receiver`, 2 of 302,446 requests got 504 eight seconds after the last fault. Both
  entered through the node that was receiving the range. One run of `cut-half`, on two busy cores, had 2 such
  writes in 9,213 requests, 8.6 s after the cut. All four ended after 2 to 2.4 s. The cause is unknown, and neither
  recurred at `c5492a7`.

## Fuzzing

libFuzzer ran for two minutes on each of six targets, 20 million inputs in all, and made no parser panic. After
119,923 inputs the `node` target found that one false peer record, with a real ID and incarnation but another host
label, makes an owner change rosters without end. It takes a member that lies, which the promises exclude.

The `transport` target at first sealed any control message, including a request to probe an address. The fuzzer's
corpus holds no complete one, but it could have made the transport dial anywhere, so those are now left out.

## Found by reading

A review of the replication code against its rules found two holes that no scenario had reached. Both are closed.

- An owner that found a seal read the contents from the seats that had shown it, without asking which run
  answered. If one came back from an old disk in between, an acknowledged write was sealed away.
- Records salvaged from a damaged store kept their stamps, but lost the note that they had voided a seal. Two
  members could then start one roster with different values under the same stamp.

## Wrong guesses in the suite

- It expected a node with a hung disk to drop off the ring. It stays, and still bounds a range; it only holds none.
- It dated a full disk from when the filling began. Filling takes seconds, and the fault is at the end.
- It expected the hot key's reads to be the whole trouble. With an eighth as many rounds of reads the scenario
  still failed. The metrics then showed the owner offering 2.3 to 3.5 MB/s to an uplink of 1.25.
