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

## Four full runs

Each commit was run once, ten scenarios at a time, on 32 shared cores. None gave a wrong answer or lost an acknowledged
write, and none passed all 46. Requests and moves are those of the scenarios that passed.

| Commit | Passed | Time | Requests | Range moves | Failed |
| --- | --- | --- | --- | --- | --- |
| `c5492a7` | 45 | 378 s | 4,178,321 | 13,459 | `deletes-free-space` |
| `0f242dc` | 44 | 309 s | 3,553,508 | 12,080 | `owner-paused`, `marathon-rough` |
| `f8ce989` | 45 | 410 s | 3,763,975 | 13,527 | `disk-flip-table` |
| `55b3df3` | 45 | 392 s | 3,928,125 | 13,512 | `cut-neighbours` |

`hot-key` and `overload-network` passed in all four. The latter was healed 0.4 to 0.6 s after its script ended.

| Scenario | What was seen | Why | Cure |
| --- | --- | --- | --- |
| `deletes-free-space` | 120 s after 300 values of 1 MiB were deleted, the folders took 305, 292 and 62 MiB. | Compaction counted rows removed, not bytes. | It counts both (`c6eda48`). On an idle ring, folders that had stayed at 400 MiB fell to 46 in 30 s. |
| `owner-paused` | 20 writes seemed to take 12 s. | The suite timed replies when the script collected them, after the ring had healed. | They are timed on arrival (`f8ce989`). In a further run, they took at most 2.3 s. |
| `marathon-rough` | Just after a cut mended, a node in a ring of 17 hosts refused to leave, for want of three. | It counted only its successor list at that instant. | Fellow members count too (`c19c467`). The case is rare, so one pass since is weak evidence. |
| `disk-flip-table` | 1,000 gets failed through no node. | The script read through a node that was salvaging its store, so they were never sent. | It waits until the node is ready (`55b3df3`). |
| `cut-neighbours` | 7 writes through one neighbour, for the other's range, ran to their deadline. | By reading: a rest between reply detours, added to stop relays feeding each other under load, also applied while the direct path was cut. | It rests only while the direct path carries traffic (`556b8cd`). Eight runs then passed, which is weak evidence for a fault seen once in four. |
| `marathon-crowded` | At `556b8cd`, with five nodes leaving at once on four hosts, one was refused for want of three. | It counted only its successors and fellow members. | It counts every peer that it knows (`45004f9`). |

## Four more

Each commit was run once, three or four scenarios at a time, on 6 cores that compilers and other scenarios shared.

| Commit | Passed | Time | Requests | Range moves | Failed |
| --- | --- | --- | --- | --- | --- |
| `90deafe` | 45 | 966 s | 5,046,007 | 13,540 | `hot-key` |
| `7ce7c5b` | 46 | 972 s | 4,750,563 | 13,462 | |
| `8c65b4d` | 46 | 974 s | 5,451,430 | 13,533 | |
| `474d6e5` | 46 | 749 s | 4,644,809 | 13,597 | |

At `8c65b4d`, the short forms of `handoff-kill-receiver`, `cut-half`, `cut-neighbours`, `leave-together` and `slow-clients` also passed
ten times each.

## The good client in a crowd

`slow-clients` gave a well-behaved client 503 at `45004f9`, and again in 1 of 6 runs on two cores shared with 12 busy loops.
The back-off was the suspect, but the flaw was refusing at all. Each slow client takes its megabyte with its *first* request, so no
back-off applies, and it can be closed only after holding it for 0.5 s. Several hundred take seconds to work through, and a good
client that asks meanwhile looks just like them. The scenario passed only when the node had finished within the first second.

Large requests now wait in a line, which has the last part of the pool to itself, and the back-off is gone. A reply can't be kept while
it waits, since that is the memory in question, so it is dropped and read again. An upload waits for all that it will need, or
half-read uploads could fill the pool and wait for each other. A pipeline's gets are still refused: reading one again
could show a later write of the same pipeline.

That ended the 503s, but on the same busy cores 2 of 12 runs then broke the scenario's limit of 256 MiB, by 1 and 4 MiB. Slow clients were
now served, not refused, and the Redis port took more than its leases said: it copied values into a buffer that grew by doubling, and read
into all of its input buffer's room. Long values are now shared, and reads are limited. Peaks of 225 and 242 MiB became 169 and 173,
and 14 of 14 runs passed.

## Detours that kept each other alive

`hot-key` failed once while a compiler shared its six cores: the hot range's owner refused requests for 40 s. Busy loops did not bring it
back in four runs. Stopping half the nodes at random, for 0.2 to 0.7 s at a time during the first 4 s, did: 4 of 8 runs failed.

The guesses were the admission window and repair traffic. A count of bytes by kind of message showed neither. Relayed copies made up
45 to 60% of a full uplink, for as long as the load lasted. The stall started detours; a relayed message made its receiver reply by a
detour, whose copies did the same in turn; and the queues that they built made the timeouts that started more. The rest between reply
detours only thinned this out, because no node had evidence that a detour was needless.

Now a node that gets a relayed copy from a peer that it also hears directly says so, on the direct path alone. That message proves
both directions, and ends the detour. Under the same stalls, 5 of 5 runs passed.

## The late 504s

In one run of `handoff-kill-receiver`, 2 of 302,446 requests got 504 eight seconds after the last fault. One run of `cut-half`, on two
busy cores, had 2 in 9,213. All four ended after 2 to 2.4 s. They have not recurred, and no trace was kept.

The likely cause is an owner that the busy machine stalled. Its members replace it, and it wakes with a write that it has applied and can
get no quorum for. It waits 1 s and two timeouts for late acknowledgements, and then honestly says that it can't tell. Eight seconds after
a fault is when ranges are copied, and stalls are likeliest. As a check, owners were stopped 12 times for 0.4 to 1.2 s under
constant writes. At `8c65b4d` one write in 54,454 got 504, after 2.1 s; at `90deafe`, none in 36,804. That matches, and is no proof.

## Faults that the suite had missed

`720acaf` passed all 46 scenarios and lost writes all the same. Each had spoilt one disk at a time, with whole files or a flipped bit, and no process ever
lost an unsynced byte, since a kill leaves the page cache alone. Each scenario below fails on `720acaf`.

| Scenario | What `720acaf` does | Why no earlier scenario showed it |
| --- | --- | --- |
| `disk-many-blank` | 126 keys are not linearizable | One bad disk at a time |
| `disk-torn-pages` | It calls its store damaged, in 3 runs of 3 | Kills, and no power cuts |
| `memory-snapshot` | 60 of 60 keys are not linearizable | Every old disk came with a restart |
| `late-writes` | 24 of 24 abandoned writes are applied | The checker lets a write land until its answer, however late |
| `hosts-relabelled` | It saves writes on two hosts | Labels never changed |
| `disk-mounted-late` | It writes into another node's folder | Folders changed only while a node was down |
| `handoff-joiner-dies` | The range stays down | A handoff met one fault at a time |

**Torn pages know no engine.** The nodes' volume is an image on a second volume, which is frozen. Syncs then hang, the image holds what was synced, and the
files hold what was written. The disk after the cut is the image plus a random share of the pages that differ. At first `720acaf` passed: it
discards a log only when a sound page follows a gap in one batch, and intact replicas covered for it. So the scenario now also
requires that no node calls a torn tail damage.

**A wrong guess.** `handoff-joiner-dies` first killed the newcomer and its successor, and a range stayed down on the mended code too. The newcomer had
already earned a full seat in a short range, so that was a lost majority. It now kills the one replica that shares no other range with the newcomer.

## Fuzzing

libFuzzer ran for two minutes on each of six targets, 20 million inputs in all, and made no parser panic. After
119,923 inputs the `node` target found that one false peer record, with a real ID and incarnation but another host
label, makes an owner change rosters without end. It takes a member that lies, which the promises exclude.

A pause of 5 ms between rosters quieted the target, but cured nothing: the target's clock stands still within a step. With
every host label of its seeds changed in turn, two inputs still made a new roster at each step, for the 47 s that they ran. Nodes
kept the first record that they heard of an incarnation. One that meets two now asks for a new incarnation, and all those inputs come to rest.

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
