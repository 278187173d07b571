# Throughput

The target was five times etcd's requests a second with p99 under 100 ms, on 6 cores at R = 3: about 210,000, or 28 µs of CPU
a request in all. A first round cut about 52 µs to about 37, side by side in overload, and [a second](#a-second-round) to about 23.
**The target is still missed:** 6 nodes reach 3.1 times etcd's rate, and 4 nodes 3.4 times.

## How it was measured

`ringkeep dev` on loopback, with 100,000 keys of 500 bytes, Zipf 0.99 and 88% gets over the Redis protocol, in open-loop steps of
6 s. CPU is each thread's time from `schedstat`, over the requests that succeeded. Profiles are `perf record -g`, with frame pointers.

The 32-CPU virtual machine had a load average of 36 to 140 throughout, and in one run the ring threads waited for a CPU as long as they
ran. One binary's figures moved by a third between runs. So only figures from rings that ran **side by side** on the same CPUs compare
well. Everything here is one run, and none of it is a headline figure.

| 3 nodes, side by side, offered 50,000 a second; three steps | µs a request |
| --- | --- |
| Before | 51 to 53 |
| The changes below, with glibc's allocator | 46 to 48 |
| The same, with mimalloc | 37 to 43 |

The last two rows also had the rest after a detour, which is described below.

## Bottlenecks

Shares are of all the nodes' CPU, in overload.

| what | how it showed | change | after |
| --- | --- | --- | --- |
| The allocator | glibc's took about 20%. Its per-thread cache holds seven blocks of a size, and a round frees hundreds. | mimalloc, without huge pages (eb9a47b) | About 9% |
| Point reads | fjall took 14 to 17%. The record cache held 6 MiB, dropped a key at each write, and never got that room back. | Up to 32 MiB, refunded on removal, kept across updates, and aged every 15 s (75ef24b) | 10% |
| Growing buffers | 6% in `realloc`, mostly while encoding | Size them first (136fa26) | 3% |
| Long rounds | A round took up to 256 packets, and a loopback packet holds hundreds of messages. | At most 1,024 messages (d8f9825) | Not measured alone |
| Answers sent one by one | Each woke the ports' thread. 6 nodes at 30,000 a second switched 16,800 times a second on those two threads. | One parcel a round (82a31e8) | 8,400 |

What remains is flat, and looks like cache misses: `memmove` 9%, allocation 7%, decoding 11%, the cache's hash table 3%.

## What it costs in memory

[storage-engine.md](../decisions/storage-engine.md) had turned mimalloc down for its size at rest. Each thread has a heap that only it can trim,
so now the ring, sync, upkeep and ports threads each do so every 15 s while they have work.

| MiB, the median node | idle, 16 nodes | 700,000 records: peak | a minute later |
| --- | --- | --- | --- |
| Before | 17.4 | 56 | 43 |
| Now, but with glibc | | 76 | 43 |
| mimalloc, trimmed by one thread | | 105 | 64 |
| **mimalloc, trimmed by each** | 19.4 | 85 | 48 |

Of the idle figures, about 14.5 MiB is the program's own pages. An idle node's own memory went from 1.5 to 2.6 MiB. With huge pages
it was 15, so they are off; a shorter purge delay or fewer retained pages changed nothing. An overloaded node took 60 to 105 MiB.

## Overload feeds itself through relays

In overload, 4 to 9% of CPU went to handling relayed messages, on a network with no cuts. A get's third round goes through a relay,
which gives the member a 500 ms detour for its replies. Those give the asker one in turn, and under heavy traffic the two can renew each
other. Every message between them then travels three times. At 15,000 a second it had died out by itself.

A rest of two timeouts after each reply detour breaks the cycle. Side by side at 70,000 a second, the ring threads took 25, 21, 23 and
21 µs in four steps with it, and 28, 28, 27 and 22 without. The second step's p99 was 140 ms against 511.

## How many nodes

One ring thread bounds a node, so 3 nodes can't use 6 cores. With more nodes, fewer reads are local and packets are smaller.
These ran one after another on 6 CPUs, with the rest after a detour, so the machine's load is in them too.

| offered a second | 3 nodes: p99 ms, µs | 4 nodes | 6 nodes |
| --- | --- | --- | --- |
| 100,000 | 234, 33 | 60, 42 | failures |
| 130,000 | 421, 29 | 98, 36 | failures |
| 160,000 | failures | 344, 30 | failures |

A later run of 4 nodes, without that rest and on a busier machine, had failures from 130,000.

## Low rates

50 nodes on 2 CPUs at R = 7, each taking 3.4 requests a second, spent 1.9 ms on a request, in 24 context switches. That is about 75 µs
a wakeup, with no function of ours over 1%. The emulated internet doubles both (3.7 ms, 52 switches), since each delayed datagram needs a
timer. `SCHED_BATCH` saved 5%. [cost-of-a-quiet-node.md](cost-of-a-quiet-node.md) takes this further.

## A second round

The commits and etcd ran in turn on a machine with nothing else to do, three times each, with `ringkeep-load bench t7`.

| sitting | `90deafe` | changed | etcd 3.5.16 |
| --- | --- | --- | --- |
| First: fat link-time optimization, one buffer a record, and the rule for detours below | 113,000; 95,000; 52,000 | 123,000; 123,000; 95,000 | 53,400; 44,000; 36,200 |
| Second: `bfbca53`, which has 3035d98 in place of that rule | 119,000; 141,000; 130,000 | 141,000; 168,000; 183,000 | 53,400 each time |

The host was short of CPU during the run of 52,000. The first sitting searched down from 160,000, and the second up from 100,000.

**Why overload failed instead of levelling off.** Batches grow with load, so a request should get cheaper. At `90deafe` it stopped at 36 to 41 µs,
and 250,000 offered a second had 380,000 to 520,000 failures in 5 s. Profiles showed relayed copies again. At `bfbca53` the same load cost 22 to 24 µs, and
failed 0, 41,000 and 0. The end of needless detours (3035d98) is the likely cause, but the commits between were not timed one by one.

These ran on a busy machine, where one binary's figures moved by a fifth.

| option | result | verdict |
| --- | --- | --- |
| A record's key and value in one buffer | Two allocations in place of four for a copied record. Not timed alone. | Kept (bfbca53) |
| No reply detour within 100 ms of an answer to a direct request | Offered 260,000: answered 183,000 and 265,000, against 175,000 and 143,000 | Dropped for 3035d98, which tells both ends |
| `SCHED_BATCH` | 30.0 and 30.2 µs against 29.7 and 29.8, at 180,000 | No gain |
| Huge pages (`MIMALLOC_ALLOW_THP=1`) | 28.5 and 29.0 µs, and p99 59 and 83 ms against 141 and 98 | Not worth 10 MiB on every idle node |
| The ports' thread at `nice` 10 | Median p99 88 ms against 104, with ranges of 60 to 114 and 60 to 141 | Within noise |
| A record cache twice as large | 44, 47 and 36 µs against 40, 36 and 47, side by side | Within noise |
| A pause between rounds, for larger batches | Not built | It would cap a client that waits for each answer |

What remains at 125,000 a second, as shares of the servers' CPUs: the client port 28%, half of it in the kernel; syncs and compaction 14%; reads that miss the
record cache 9%; decoding packets 4%. The limit is now the wait and not the rate: 6 nodes answer 200,000 a second, but at a p99 of 106 to 136 ms.
Reading from the owner alone under a lease would save a get's messages, but would make right answers depend on clocks.

## Wrong guesses

- **Needless system calls at low rates.** Two `recvfrom` calls in three find nothing, but all three take 2% of the time.
- **Too many small syncs.** They take 25 µs a request at 15,000 a second, but 2 to 3 near saturation. Group commit paces itself.
- **`Slots::parts` and the scans at each tick.** The first never showed in a profile, and all timers together took 2 to 3%.
- **That mimalloc made no difference.** Two runs in a row both gave 48 µs. Only running side by side showed the gain.
- **Fat link-time optimization, with one codegen unit,** was within 5% on CPU, and took over 4 minutes to build. Its idle node was 17.1 MiB. It was taken later, for quiet nodes.
