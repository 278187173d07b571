# The cost of a request

**Problem.** The targets were half of 0.2.0's processor time for a request at a volunteer's rate, 0.1% of a core at rest, and 15, 4, 11 and 9 times etcd's highest rate.
[The robustness work](cost-of-a-calm-ring.md) had instead lost up to a quarter of that rate. **All of these are still missed.** A request costs 0.84 of 0.2.0's, or
0.68 as packaged. HTTP's highest rate has nearly doubled, and the Redis port's is about where 0.2.0's was.

Figures are from real processes on AMD EPYC virtual machines. One binary's highest rate moves by a third between runs, so most trials held the rate fixed and compared p99.

## The rooflines

| path | floor | where it comes from | now |
| --- | --- | --- | --- |
| A request on a quiet ring | 0.5 to 0.75 ms | 27 wakeups, at the 18 to 27 µs of a C program that only wakes, receives and sends. Waking an idle processor makes that 52 to 67. | 1.9 ms; 1.6 to 2.0 as packaged, on a slower machine |
| An idle node | 0.03 to 0.04% | 16 wakeups a second, likewise | 0.12 to 0.14% |
| A pipelined request | 6 to 8 µs | [Calculated](../decisions/rounds-and-threads.md#the-roofline). Fifteen times etcd needs 8.7. | 17 µs |
| An HTTP request | about 35 µs | The kernel takes 20 to read it and send the reply over loopback, and a pipelined request's protocol work is 11. Four times etcd needs 33. | 53 to 59 µs |
| Syncs for a write | 7 | One for each member | 7.5, from 8.7 |

## A quiet ring

Rings of 40 to 100 ran side by side on the same processors, on the emulated internet, at 3.4 requests a second for each node.

| change | gain by itself | verdict |
| --- | --- | --- |
| The driver waits in `epoll` itself, and polls its channels only when one has rung (`sleeper.rs`) | With the next row, 4,497 to 3,897 µs a request, in one run without link-time optimization. About 8 of those 13% are its own, an estimate from the count of wakeups. | Kept. The transport's streams get a thread. |
| A pass follows only a delete, or a write that a member missed | 8.7 to 7.5 syncs a write, counted once on 16 nodes over a minute, against 0.2.0 | Kept |
| The reserve's ballast is looked at every 64 KiB, and not twice a batch | 2.0% of the profile | Kept |
| The package's build: guided by a profile, static and with fat link-time optimization | 1,680, 2,014 and 1,885 µs against 2,225, 2,636 and 2,883 plain (with frame pointers, and without the row above). 0.2.0 took 2,456, 2,788 and 2,930. | Kept |
| Splitting cold blocks out of functions, on top of that | 1,579 against 1,581 | No gain |
| The program's text on huge pages (`MADV_COLLAPSE`) | 3,403 against 3,561, for 3 MiB more | Dropped |
| The heap on huge pages | 3,668 against 3,588, for 9 MiB more | Dropped |
| Blocking in `recv`, without `epoll` | 17.9 against 18.0 µs, in the C program | Not built |
| Keeping each peer's derived key | 1.2% of the profile, for 0.6 MB at 20,000 peers | Not built |

**The extra syncs were sweeps.** One followed every write within 5 s, and raised the floor on seven disks. At 0.4 writes a second for a range that is one for every three writes.
A put that all members have acknowledged leaves a sweep nothing to do. What an acknowledgement means has not changed, and an idle range is still swept every five minutes.

**Wrong guess:** that page walks were the cost. A build without link-time optimization was about a quarter slower, and its smallest functions led the profile, which looked like misses in the
instruction TLB. Huge pages then gave 4%. What is left is spread over every line that a wakeup touches: receiving and opening 18%, the protocol about 20%, sending 7%, the client port 14%, syncs 11%, and
switching threads 12%. Halving it takes fewer datagrams, of which a request has 15.

**The ports' pulse stays.** It is 4 of an idle node's 16 wakeups, and 13% of its time. It dates a connection that arrives during a pause, so it can't stop while none is open. The kernel knows a connection's age,
but by a clock that stands still in a suspend, and the driver's ticks say nothing of the ports' thread.

## The Redis port

Gets were paced whenever their key had a late round, and on a busy processor every round is late. Now, on one network, the key must also have a quarter of the node's open requests.
At 300,000 a second p99 is 87, 112 and 85 ms, where 0.2.0 has 158, 87 and 100. In an earlier sitting it was 187 without the change. A connection also keeps one timer for all its calls, which had been 3% of the profile.

### A hot key on a network that has just slowed

`ringkeep-faults hot-key` failed 2 runs of 18 with the new rule, and 2 of 18 with the old: requests for other keys were refused. A busy node took 1.0 to 2.0 s to leave the policy of one network, and sent
the whole flood meanwhile. A few seconds later a healthy node was usually judged slow, just before the test kills another. These ran six at once on 32 processors.

| variant | runs that failed |
| --- | --- |
| Unchanged | 8 of 27 |
| Strain explains no round trip (the first guess; it was 0.1 ms) | 5 of 27 |
| A line counts as choked from 250 KB/s, not 480 | 4 of 27 |
| Every busy node on one network follows round trips within 0.1 to 0.2 s | 0 of 27. Not kept, as an overloaded ring would take its queues for distance. |
| **Only a node that one key floods does** | 1 of 54. That run had a slow verdict too, which we did not trace. |

## HTTP

Requests from many connections do share the protocol's batches. But the cores are full from 50,000 a second on, as each thread spends whatever is spare on more and shorter rounds. The scheduler then makes the batches,
by keeping some thread waiting. A client answers a long wait by opening connections, 2,700 to a node that had 300 requests open, and each is more memory to keep warm.

| option | p99 in ms, at so many thousand a second | verdict |
| --- | --- | --- |
| The ports and the protocol on one thread | 22 against 161 at 70; 65 against failures at 110; failures at 115 | Dropped. A TLS handshake or a long JSON reply would hold up every vote, and the next row reaches nearly the same rate. |
| **Rests grow up to fourfold while the protocol's thread queues for a processor** | 30, 31 and 30 against 113, 84 and 99 at 82; 15, 15 and 13 against 35, 17 and 66 at 45 | **Kept.** Thresholds of a quarter and a twentieth of the time did as well as an eighth. |
| Rests that are always that long | 25 to 40 against 65 to 289 at 78 | Dropped. They would feed on the wait that they cause, even with processors to spare. |
| The ports' thread at `nice` 5 | 335, 220 and 109 against 258, 132 and 182 at 88 | Within noise, as were 10 and 19, `SCHED_BATCH`, and shorter slices for either thread |
| Each node pinned to a core | 200, 649 and failures against 87, 110 and 154 (4 nodes, at 50) | Worse, so moving between cores is not the cost |
| Accepting all that waits in one turn | Three times the failures in overload, in one run | Dropped |
| A full port searches for its idlest connection only every 100 ms while it finds none | 3% of the profile in overload | Kept |

Longer rests cost a client that waits for each answer, if the machine is short of processors. With `redis-benchmark` beside eight nodes on 2 or 4 CPUs, puts over 100 connections fell by about a tenth, and one run passed its
time limit. Puts over 500 stayed level, and gets over 500 rose by 8 to 84%. The pipelined rate of 320,000 had a p99 of 91, 86 and 103 against 117, 90 and 79.

Past its limit HTTP still falls away: offered 141,000 a second, a ring answered 38,000 and 70,000, while the generator opened connections up to its own limit.

## Compressed pages

An export's pages cross the owner's uplink as they are. `3468da8` deflates them with the code that copies use, which sent 3.1 times fewer bytes, and all four pairings with 0.2.0 agreed.
Its tests last ran on `b9c30fb`, and it missed the final campaign and fault suite, so the next commit takes it out. Nothing is known against it.

## Every run of the comparison

`e25bc9c` and `3b4f4b3` in turn, plain release builds, on 32 CPUs. Two searches, `t15` and `t8` ran at once on CPUs of their own, and shared a disk. etcd ran alone, which favours it.

| | 0.2.0 | now |
| --- | --- | --- |
| R = 3, thousands a second | 308, 238, 259 | 259, 336, 336 |
| Over HTTP | 77, 55, 50 | 100, 92, 109 |
| Ten times the keys | 293, 247, 293 | 226, 293, 247 |
| R = 7 | 185, 156, 202 | 156, 220, 156 |
| etcd 3.5.16 | 46, 35, 50 | |
| `t15 --nodes 150`: CPU a request, ms | 1.92, 2.48, 1.88 | 1.95, 1.65, 1.87 |
| Gets, p99, ms | 286, 249, 298 | 246, 247, 296 |
| Writes, p99 | 340, 355, 341 | 323, 352, 351 |
| `t8 --nodes 100`: % of a core | 0.156, 0.181, 0.155 | 0.153, 0.133, 0.139 |

The medians with ten times the keys and at R = 7 are a sixth below 0.2.0's, and within the spread of the runs. In those runs the quiet rings' neighbours varied, so both programs (now `b9c30fb`) also ran side by side on the same CPUs:

| | 0.2.0 | now |
| --- | --- | --- |
| `t15 --nodes 100`: CPU a request, ms | 2.24, 2.21, 2.13 | 1.87, 1.94, 1.68 |
| Gets, p99, ms | 247, 249, 296 | 248, 250, 294 |
| Writes, p99 | 352, 351, 341 | 353, 353, 340 |
| `t8 --nodes 60`: % of a core | 0.144, 0.149, 0.144 | 0.121, 0.125, 0.119 |
