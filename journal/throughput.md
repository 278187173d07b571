# Throughput

The target was five times etcd's requests a second with p99 under 100 ms, on 6 cores at R = 3: about 210,000, or 28 µs of CPU
a request in all. This work cut about 52 µs to about 37, side by side in overload. **It did not show the target.** The best step seen
was 130,000 a second at p99 98 ms, on 4 nodes.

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

[storage-engine.md](storage-engine.md) had turned mimalloc down for its size at rest. Each thread has a heap that only it can trim,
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
timer. `SCHED_BATCH` saved 5%. Nothing was changed.

## Wrong guesses

- **Needless system calls at low rates.** Two `recvfrom` calls in three find nothing, but all three take 2% of the time.
- **Too many small syncs.** They take 25 µs a request at 15,000 a second, but 2 to 3 near saturation. Group commit paces itself.
- **`Slots::parts` and the scans at each tick.** The first never showed in a profile, and all timers together took 2 to 3%.
- **That mimalloc made no difference.** Two runs in a row both gave 48 µs. Only running side by side showed the gain.
- **Fat link-time optimization, with one codegen unit,** was within 5% on CPU, and took over 4 minutes to build. Its idle node was 17.1 MiB.
