# Where the time goes at full size

## The questions, before the run

On one machine, 600 real processes meet the targets for waits. Twice, 20,000 did not, and nobody measured where their time went. One machine can't carry them: they need about 240 cores for their own work.

1. How far are the waits of 20,000 real processes from the network's floor, when no machine is crowded, and what fills the gap?
2. In each phase, what do the machines compute, send, sync and wait for, and why are the last ones last?
3. At what load does the ring break, and how? What do a region's cut at the peak, and one gateway for all requests, do?

The smallest run has 1,000 cores, as the last had: on 800, three machines were full when calm, which set the p99.

## The first run

At `f4aa42a0`, a plain release build, one run of 15 minutes by [`bench/fleet`](../../docs/internals/load-tool.md#on-many-machines). 125 virtual machines of 8 EPYC cores carried 20,000 nodes and 5 million records, on emulated `wan.json`
under `steady` churn. Their speeds ran from 0.29 to 1.45 of the median's, and each got nodes in proportion, 57 to 214. Their traffic goes through tunnels that use the same cores.
**All 35.8 million operations were linearizable,** given 80 ms for the clocks, and every written key was read back. No node crashed.

The shares are of all cores' time, up to the 90% mark, from the scheduler's account of every thread. A thread's time includes some that was stolen, so a row adds up to about 105.

| phase | least possible | took: half; 90%; the last | computing | sending | disk | the rig | waiting: for the host; the disk; messages | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Forming | 91 s | 122; 134; 148 s | 24% | 4% | 2% | 8% | 16; 2; 50% | All waited for three seeds, which turned over half of the nodes away at least once. The last five machines had 18 to 49% stolen. |
| Loading | 3.3 s | 83; 92; 109 s | 41% | 6% | 11% | 10% | 13; 7; 17% | Slower machines: the last five had 35 to 53% stolen, 5% idle, and commits of 20 to 35 ms, against 6 |
| Serving: gets, p50 / p99 | 127 / 245 ms | **163 / 470 ms.** Machines' own p99: 370; 501; 2,434 | 28% | 4% | 5% | 10% | 17; 4; 39% | Slower machines, and waiting for them: the last five had 35 to 59% stolen, and a thread queued 2 to 8 ms for each turn, against 0.2 |
| Serving: writes | 122 / 312 ms | **191 / 674 ms** | | | | | | An orderer on such a machine |
| Healing, after eu-west was cut off for 45 s | about 1 s | 29; 54; 79 s | 43% | 6% | 5% | 11% | 12; 3; 26% | More work, twice a calm ring's datagrams, on slower machines: 26 to 52% stolen, and four of the five under 6% idle |
| Reading 3.1 million keys back | 23 s | 31; 47; 65 s | 26% | 3% | 2% | 8% | 16; 1; 48% | Round trips: one get in flight for each node |

- **Computing** is the protocol's and the ports' threads, their system calls included. **Sending** is the emulated network's threads, which make the nodes' `sendmsg` calls for them. **Disk** is the `sync` and `upkeep` threads. **The rig** is the load, the tunnels and the kernel's own threads.
- **Serving** is seconds 40 to 100 of 68,000 requests a second. 7 requests failed, and 0.19% failed or took over 1 s. A machine has **healed** once no later second has 1% of its requests failed or over 1 s. The load moved on after 77 s, so the last figure is a least one.
- **The least possible.** Forming: the starts were spread over 90 s, and a join is a few round trips. Loading: a write is 22 wake-ups (15 messages and 7 commits) at the [30 µs of a bare one](cost-of-a-request.md#the-rooflines), on 1,000 cores.
  Serving: the round trips of `wan.json` to the best seven of the next twelve nodes, with no loss, queue or disk. Healing: a heartbeat and its answer. Reading back: 156 keys for each node, at 145 ms each.

### What fills the gap

Serving is within twice its limit for gets, and just past it for writes. The medians are 36 and 69 ms over the floor, and the tails 225 and 362.

**The hosts take the processors away.** They stole 14% of the median machine's time, and over 30% of 19 machines'. Measuring each machine beforehand did not foresee it (a correlation of 0.3). A volunteer's own machine has none of this,
but it shows which requests rest on one node. These rows are from 122 machines' records. The three that were latest to send theirs are missing, so their p99s are lower than above.

| requests | share | through any node | through machines with under 10% stolen | share of the slowest 1% |
| --- | --- | --- | --- | --- |
| Gets of cold keys, which need any four of seven | 54% | 137 / 315 | **131 / 298** | 22% |
| Gets of the top 100 keys, mostly through one hub | 23% | 180 to 206 / 477 to 522 | 172 to 192 / **421 to 460** | **68%** |
| Writes, through one orderer | 12% | 191 / 585 | 167 / **513** | |

From quiet machines in eu-west, cold keys took 113 / 185 ms and the top 30 took 167 / 444. So a quorum hides a stalled machine, and a hub or an orderer does not. A hub's detour and its wait for a round also cost a hot get 54 ms at the median, which is most of the median's gap.

**A request costs 4.9 ms of processor time over the ring,** ten times the floor of 0.5. That is what crowds the machines. A node took 133 turns a second on a processor and made 600 system calls, for 3.4 requests. It sent 64 datagrams, and committed 3.5 batches.

| of the nodes' time, by `perf` on 11 machines | share |
| --- | --- |
| The protocol's thread, in its own code: 78 turns a second, of 156 µs each | 60% |
| Of which X25519 for first contacts; the allocator; finding peers in the table | 4; 5; 3% |
| That thread in the kernel: sleeping and waking; reading datagrams; checks for lost time | 12; 2; 1% |
| The ports' thread | 10% |
| Commits | 7% |
| The store's upkeep. Half is the scrub, which reads a young store's whole journal from the device every 10 s. | 7% |

The median node sent 15 KB/s and met 967 addresses in 30 s. The worst sent 403 KB/s and met 4,610. A node wrote 77 KB/s to its disk, the rig's own files included.

### Pushed

| what | served a second | gets | failed or over 1 s | what gave way |
| --- | --- | --- | --- | --- |
| 102,000 a second, for 15 s | 101,971 | 176 / 1,034 | 1.3% | The slowest machines |
| 136,000 | 135,717 | 204 / 2,532 | 4.0% | The median machine is 80% busy. |
| 204,000 | 198,168 | 637 / failed | 36% | Processors: 90% busy, and 4 ms in the queue for each turn |
| 272,000 | 254,174 | 1,635 / failed | 67% | The same. More load still raised the rate, and 0.5% of requests ended unknown. |
| Then 68,000 again, for 35 s | 67,633 | 191 / 3,204 | 3.8% | No collapse, but the slowest machines were not yet well. |
| eu-west is cut off: the rest, in the first 10 s | 48,002 of 50,300 | 805 / failed | **47%** | Processors: 91% busy. A turn of the protocol took 246 µs, and its thread 56% of all cores. |
| The same, from then on | **97.8%** | 250 / failed | 17% | |
| The 45 s after it heals, everywhere | 99.3% | 231 / 4,475 | 7.4% | |
| One gateway, offered 20,000 by Redis | 20,000 | 222 / 584 | 0.004% | Its floor is 113 ms. |
| Offered 34,000 | 34,000 | 563 / 1,053 | 1.8% | A quarter of its cores were idle, and no socket dropped anything. |
| Offered 50,000; 68,000 | **31,777; 26,209** | | 85; 93% | The two gets that it traced waited 690 and 762 ms before their first read. It took 106 µs a request. |

The gateway shared its eight cores with its load, the emulation and the tunnels, and had 12 to 23% stolen. The cut was worse than [0.4.0's](large-runs-of-0.4.0.md#the-answers), whose median machine was 44% busy when calm, against 56% here. The machines were another day's, so that does not show which is to blame.

### What to mend, worst first

1. The machines are busy, and the tail follows that. Give each node less to do: fewer turns, and less in each.
2. Hot gets wait for one hub.
3. A cut doubles the protocol's work at once.
4. A gateway queues its requests while it has cores to spare.

## The second run

### The questions, before it

1. Do 20,000 real processes meet the targets for gets, writes and failures, as a package builds them? [Nodes that lacked a position](../decisions/what-20000-processes-asked-for.md) seem to have made half of the slow hot gets,
   and only a ring this large waits minutes for one. Are they gone, and the tail with them?
2. What do gets that allow an age take at this size?
3. Does a real gateway carry 100,000 requests a second into real members? On one machine its members are puppets, which never queue, stall or change their rosters. This time its load comes from another machine.
4. How fast are a restore and an export through it, with 20,000 ranges on uplinks of 10 Mbit/s? One machine's hundred members are all its cores can serve.
5. What does a region's cut do at the full rate, and where does the processors' time go in its first seconds?

It has the same 125 machines for members, since fewer were crowded when calm, and so that the tables compare. The steps of overload are left out.
