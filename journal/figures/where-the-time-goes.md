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

### The first try collapsed

The ring was formed in 90 s, as in the first run, and [22% of its keys were left with no quorum](../bugs/seven-founders-drowned.md). That took a third of the run's 530 core-hours.
The same program then formed a new ring more gently, and all figures below are of that one: 8 machines began, 24 followed at 25 s and the rest at 50, and each spread its starts until second 140.

### The table

At `7c793066`, built as a package is: the `dist` profile, static, and profile-guided. It is one run of 17 minutes. The 125 machines' speeds ran from 0.55 to 1.54 of the median's, and each had 96 to 231 nodes.
Two more were gateways, and three judged the answers and sent the gateways' load. **All 32.2 million operations were linearizable,** given 210 ms for the clocks, and every written key was read back. No node crashed.
The columns and the least times are counted as [above](#the-first-run).

| phase | least possible | took: half; 90%; the last | computing | sending | disk | the rig | waiting: for the host; the disk; messages | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Forming | 141 s | 174; 181; 192 s | 16% | 3% | 2% | 7% | 14; 2; 60% | All waited for three seeds. The last five were in Oceania and Asia, far from those, and the very last had 59% stolen. |
| Loading | 3.3 s | 73; 75; 96 s | 33% | 6% | 11% | 10% | 19; 9; 19% | Slower machines: the last five had 43 to 59% stolen, 4% idle, and commits of 22 to 49 ms, against 5 |
| Serving: gets, p50 / p99 | 127 / 245 ms | **167 / 478 ms.** Machines' own p99: 353; 501; 2,565 | 20% | 3% | 4% | 10% | 18; 3; 47% | Slower machines, and waiting for them: the last five had 33 to 58% stolen, and a thread queued 1 to 7 ms for each turn, against 0.1 |
| Serving: writes | 122 / 312 ms | **185 / 609 ms** | | | | | | An orderer on such a machine |
| Healing, after eu-west was cut off for 45 s | about 1 s | 11; 29; 69 s | 37% | 6% | 5% | 11% | 13; 4; 30% | Not traced. They had 2 to 30% stolen, and one bad second makes a machine last. The load ended after 69 s. |
| Reading 2.8 million keys back | 10 s | 12; 17; 24 s | 31% | 5% | 1% | 8% | 14; 1; 44% | Round trips, with two gets in flight for each node. Four of the last five had 24 to 65% stolen. |

Serving is seconds 20 to 80 of its load, before the profiler ran. Seconds 40 to 100 give 167 / 489 and 185 / 649.

### What changed

The runs differ in their code, their build and their day's machines, so no row shows what one change gained.

| | first run | second run |
| --- | --- | --- |
| Processor time of a request, over the ring | 4.9 ms | **3.6 ms** |
| The protocol's thread: turns a second; µs in each | 78; 156 | 68; 125 |
| The median machine was busy, stolen time included | 56% | 45% |
| Machines with over 30% stolen | 19 | **30** |
| Gets; writes | 163 / 470; 191 / 674 | 167 / 478; 185 / 609 |
| Through machines with under 10% stolen: cold gets; writes | 131 / 298; 167 / 513 | 136 / 304; 185 / 419 |
| Failed or over 1 s: `steady`; `rough` | 0.19% | 0.18%; 0.63% |
| The median node sent, KB/s; the busiest | 15; 403 | 10.4; 349 |
| The cut, outside it: failed or over 1 s in the first 10 s | 47% | **18%** |
| Served from then on; failed or over 1 s | 97.8%; 17% | **99.91%**; 1.2% |
| Failed or over 1 s in the 45 s after it healed | 7.4% | 1.8% |
| The most that one gateway served by Redis; its µs a request | 34,000; 106 | 57,000 to 60,000; 62 |

### The answers

1. **The targets are missed again, and my guess was wrong.** No node lacked a position when loading ended, and the tail is as long as it was. The nodes do a quarter less work, but the hosts took more.
   Gets through the 54 machines with under 10% stolen took 169 / 337, and 0.03% of their requests failed or took over 1 s. Through the 30 with over 30% stolen, that is 193 / 838 and 0.7%.
   So even the quiet machines miss, though their requests too rest on members on the others. The median is no matter of stalls: all gets are 30 ms behind cold ones on the quiet machines too, which the first run traced to hubs.
2. **Gets that allow an age** took 46 / 258 ms, against a target of 40 / 185 and the simulator's 35 / 185.
3. **A gateway does not carry 100,000.** [Scale](../../docs/scale.md#one-gateway) has the steps. At its limit it used 3.6 cores, the emulation and the tunnels 1.8, and 2.7 were idle, with under 1% stolen. No socket dropped a datagram, and its uplink's rate was over twice what it sent.
   Its eight hatches ran for 1.5 cores' worth, queued for a core as long again, and slept 17,000 times a second. No function of ours had 5% of its time.
   I suspected virtual cores that are slow to wake, and kept them awake with loops of the lowest priority. It then served 23,000, which settles nothing. **What limits it is not traced.**
4. **An export ran at 91,000 records a second, and a restore at 2,000.** An import of new records began at 13,000 and fell to about 2,500, so both were stopped early. The gateway's machine was 93% idle or more then, and the members' three quarters.
   The export had no key twice, and each of the 314,198 records that the import had confirmed, byte for byte. Its other records were only counted, but for the 83,000 that were restored before the later loads.
5. **A cut still more than doubles the nodes' work,** from 1.2 to 3.0% of a core each, and the median machine is 87% busy for its first 10 s. A node sends 77 datagrams a second, against 58, and more than twice the bytes: copies 9.7 KB/s, news 7.8, ballots 3.7 and heartbeats 3.6.
   The profile is flat. After the driver's inlined loop, the most are `Absent::within` with 5% of the protocol's thread, the allocator with 5%, new pages with 4%, and spelling out briefs with 3%. No small change removes it.

### What stands in the way

| gap | the measurement that shows it | what it would take |
| --- | --- | --- |
| The tail of gets and writes | It follows stolen time, machine by machine. Members' machines were 45% busy. | Machines whose hosts don't take their cores, to know what is left. A write rests on one orderer by design. |
| The median of gets | 167 ms, where cold keys take 137, as all gets did in 0.4.0's simulation | A trace of why real hubs cost more than simulated ones |
| A cut's first 10 s | 2.5 times the work, in no one place | Fewer deaths to tell each node one by one, or machines with fewer than 20 nodes to a core |
| The gateway | A third of its cores idle while it refuses | A count of why its line waits: the window, the budget or the hatches |

## Bulk work among 3,200, with the last fixes

The question was whether imports and exports now keep their pace among thousands of real members. Puppets never queue or stall, and one machine holds a few hundred real nodes. So 20 machines ran 3,200, beside a gateway and its client, at `20fb1b70`.

[Scale](../../docs/scale.md#bulk-work-through-one-gateway) has the rates. New records went in at 33,000 a second, with the gateway's machine 12% busy and the median member's 32%.
**Their export went back in at a steady 850.** Without its manifest it ran at 600, shuffled at 17,000, and by 0.4.1's command, which does not sort, at 12,000. So the order is the cause, and not that the keys exist.
One orderer's line carries about 350 records a second, which suggests that two or three ranges were at work at a time. Two exports, before and after, held exactly the 1.5 million records.

## The third run

### The questions, before it

1. Does a ring of 20,000 that forms in 90 s now hold? [3,200 did not tell](../bugs/seven-founders-drowned.md#a-smaller-run-did-not-confirm-it) the mended build from the old one.
2. Do 20,000 real processes meet the targets for gets, writes and failures, with every answer checked and a region cut off at the full rate?
3. What does one real gateway carry now, and how fast are an import, an export and a restore through it? Its admission and the command's pace have changed since.

Twice, 125 machines left the second question open: those whose hosts took half of their time had too little left for 160 nodes. Which machines those will be can't be foreseen. In the second run, a machine's stolen time
while it served had a correlation of 0.2 with its gauge, and 0.5 with that of three minutes before. So this run has 170 machines, of about 118 nodes, which need a quarter of their cores.

### The answers

At `26bfd9ff`, one run, built as a package is but with the second run's profile. It took 578 core-hours, of which 140 went on the first question. [Scale](../../docs/scale.md#20000-real-processes) has the figures.

1. **No.** [It collapsed again](../bugs/seven-founders-drowned.md#it-collapsed-again), by its first three nodes' lines. The same program then formed a ring in stages: 13 machines began, 24 followed at 25 s and the rest at 50, and each spread its starts until second 135. No node of that ring held over 33 ranges.
2. **Nearly, when calm.** Most of the earlier tails were the machines'. Cold gets meet their target, failures under `steady` churn meet theirs, and writes miss by 5 ms at p99. All gets miss by 11 and 29 ms, on quiet machines too:
   through the 113 with under 10% stolen they took 152 / 288. So that gap is the hot keys', and the simulator's hubs cost only 9 ms at the median. `rough` churn and the cut still miss.
3. **A gateway carries more, and still queues with cores to spare.** A restore runs at 77,000 records a second, where it ran at 2,000.

| | second run | third run |
| --- | --- | --- |
| Machines; their time that was stolen; those with over 30% | 125; 18%; 30 | 170; 9%; 10 |
| The median machine was busy | 45% | 32% |
| Loading 5 million records: half; 90%; the last | 73; 75; 96 s | 34; 36; 42 s |
| Gets; cold ones; writes | 167 / 478; 137 / 401; 185 / 609 | 151 / 294; 134 / 260; 160 / 335 |
| Gets that allow an age | 46 / 258 | 41 / 193 |
| Failed or over 1 s: `steady`; `rough` | 0.18%; 0.63% | 0.0003%; 0.17% |
| The cut, outside it: the same in the first 10 s; from then on | 18%; 1.2% | 6.8%; 0.65% |
| The median machine was busy in those 10 s | 87% | 72% |
| Healing: half; 90%; the last | 11; 29; 69 s | 4; 21; 66 s |
| The most that a gateway served by Redis; with ages | 60,000; 117,000 | 84,000; all of 150,000 |
| Import; export; restore, in records a second | 2,300 to 13,000; 91,000; 2,000 | 91,000; 130,000; 77,000 |

The code and the machines both differ, so no row shows what one change gained. The five machines that healed last had 19 to 58% stolen. The restore was stopped at 81%, to keep the run within its cost.
At the gateway's limit, its hatches took 1.5 cores, its lanes 1.3, its ports 0.8 and its protocol's thread 0.5. Each queued for a core about as long as it ran, or longer, while a quarter of the machine was idle.

## The fourth run

### The questions, before it

1. Does a ring of 20,000 that forms in 90 s hold, now that [ranges move in turn](../bugs/a-burst-of-joins-flooded-the-founders.md)? Twice it collapsed, and no smaller ring showed that.
2. What do 2,000 more joins in a minute, `rough` churn and a region's cut do at the full rate?
3. What do gets and writes take through every node, and what does a request cost?
4. What does one gateway carry among real members, alone and beside the ring's load? How much of its old queueing was the rig's real-time threads on its cores?
5. Past their limits, how do the gateway and the ring give way, and do they come back?

The members need the third run's 170 machines, as 125 were crowded. A rehearsal comes first, with 3,000 nodes on 24 machines. It tries the new steps, and answers the last part of question 4 on the unchanged product:
one machine can't hold a gateway at 68,000 requests a second and enough real members to serve it. [They were not the cause](the-rigs-threads-were-not-the-gateways-trouble.md).

### The table

At `010e2393`, one run of 21 minutes, built as a package is but with an earlier commit's profile. It took 623 core-hours, and the rehearsal 48. The 170 machines' speeds ran from 0.53 to 1.45 of the median's, and each had 62 to 148 nodes.
**All 84.4 million operations were linearizable,** given 120 ms for the clocks, and all 6.6 million written keys were read back. No node crashed. The columns and the least times are counted as [above](#the-first-run), for 1,360 cores.

| phase | least possible | took: half; 90%; the last | computing | sending | disk | the rig | waiting: for the host; the disk; messages | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Forming | 91 s | 121; 130; 141 s | 14% | 3% | 1% | 7% | 5; 1; 71% | All waited for three seeds, which turned nodes away 12,500 times. The last five were in Oceania and South America, and over 75% idle. |
| Loading | 2.4 s | 40; 40; 54 s | 38% | 6% | 11% | 11% | 6; 9; 22% | Slower machines: the last two had over 60% stolen, and commits of 40 ms, against 3 |
| Serving: gets, p50 / p99 | 127 / 245 ms | **150 / 304 ms.** Machines' own p99: 242; 337; 1,086 | 16% | 3% | 2% | 9% | 8; 2; 63% | Three had 46 to 69% stolen. The next two were idle, in South America, and far from the hot keys. |
| Serving: writes | 122 / 312 ms | **160 / 331 ms** | | | | | | Round trips: from Oceania even the median is 321. |
| 2,000 more join, under load | 61 s | 75; 81; 92 s | 21% | 3% | 2% | 10% | 8; 2; 57% | All waited for one seed. |
| A cut's first 10 s, outside it: gets | As when calm | **234 / 2,958 ms** | 42% | 6% | 4% | 10% | 7; 3; 31% | More work on every machine. A thread queued 0.7 ms for each turn on the median one, and 22 on the worst. |
| Healing, after 45 s | about 1 s | 0; 20; 73 s | 37% | 5% | 4% | 11% | 8; 3; 35% | Slower machines: four of the last five had 52 to 65% stolen. |
| Reading 5.4 million keys back | 19 s | 24; 35; 56 s | 25% | 4% | 1% | 8% | 10; 0; 55% | The last two had 65% stolen. The next were in Oceania, with two gets in flight for each node. |

Serving is seconds 30 to 90 of its load. The ring had 22,000 nodes from the joins on. The gateways' keys were read back apart.

### The answers

1. **The ring held.** No sample had a range without a quorum, and no node had over 30 ranges, where the third run's founders had 2,000.
2. **The joins and `rough` churn are borne, and the cut is hardly better.** During the joins 14 of 5.3 million requests were refused. Gets took 151 / 310, and writes 163 / 527.
3. **A calm ring is as it was.** Neither [the seats for far readers](../decisions/seats-for-far-readers.md) nor the cheaper rounds show in this one ring.
4. **A gateway serves about twice as much, and still misses its waits.**
5. **The ring comes back from overload in 10 s. The gateway did not.**

| | third run | fourth run | target |
| --- | --- | --- | --- |
| Machines' time that was stolen; those with over 30% | 9%; 10 | 8%; 10 | |
| Gets; cold ones; writes | 151 / 294; 134 / 260; 160 / 335 | 150 / 304; 134 / 259; 160 / 331 | 140 / 265; 160 / 330 |
| Failed or over 1 s, `steady` | 0.0003% | 0.009%. None failed. | 0.002% |
| The same in the first 30 s of `rough`; in 60 s | 0.17% | 0.088%; 0.060%. None failed. | 0.03% |
| The cut, outside it: the same in the first 10 s | 6.8% | 6.2%. 0.1% failed. | 2% |
| Served from then on; p99 of gets | 99.94%; 740 | 99.98%; 576 | 99.9%; 400 |
| Failed or over 1 s in the 45 s after it healed; after that | 1.6%; 0.08% | 1.2%; 0.03% | 1%; 0.002% |
| Processor time of a request | 3.4 ms | 3.7 ms | 1.7 |

The code and the machines both differ, so no row shows what one change gained. Each change's own entry has that. Much of each tail enters by the few machines whose hosts took their cores:

| through machines with so much stolen | under 10% | 10 to 30% | more |
| --- | --- | --- | --- |
| Machines, while serving | 136 | 24 | 10 |
| Gets; cold ones | 152 / 304; 136 / 250 | 144 / 288; 136 / 242 | 160 / 576; 144 / 543 |
| Failed or over 1 s: `steady` | 0.0008% | 0.0017% | 0.15% |
| 60 s of `rough` | 0.025% | 0.025% | 0.57% |
| The cut's first 10 s | 4.6% | 7.0% | 47% |
| p99 of gets from then on | 337 | 403 | 1,938 |

### Pushed

| offered through every node, for 15 s each | served | gets | failed or over 1 s | the median machine was busy |
| --- | --- | --- | --- | --- |
| 136,000 a second | All | 159 / 351 | 0.04% | 51% |
| 272,000 | 271,900 | 192 / 1,266 | 1.7% | 82% |
| 408,000 | 404,000 | 748 / 8,884 | 39%. About 0.5% of writes ended unknown. | 90% |
| Then 68,000, from 10 s on | All but 18 | 157 / 329 | 0.04% | 37% |

The first run's ring gave way at 204,000, on a quarter fewer cores.

Three gateways had eight cores each. Two machines were about as fast as the members' median, and one half as fast again. One of the slower ran `e3a77a0f`, **built without link-time optimization or a profile,** which [alone costs a member a third](what-a-wake-up-costs.md#by-thread).
So its column overstates the gain. Each step counts 9 s after its first three, and all used 128 connections.

| offered a second | before, slower machine | now, slower machine | now, faster machine |
| --- | --- | --- | --- |
| 20,000 by Redis: gets | 136 / 234 | 136 / 259 | 125 / 185 |
| The same, beside the ring's own load, which makes keys hot | 185 / 353 | | 125 / 193 |
| 68,000 | 36,600 served, median 1.3 s | All but 0.1%, 1,002 / 2,003 | All, 201 / 543 |
| The same, beside the ring's load | | | All, 201 / 517 |
| 100,000; 110,000 on the faster | 28,900 served | 90,900, median 3.0 s | 109,000, median 1.7 s |
| 130,000; 150,000 | | 57,200, and clients are cut off | 97,300, the same |
| Then 68,000 again | | 54,900 | |
| 68,000 over HTTP/2; 80,000 | | 47,200 | 65,200 |

Past its limit the new gateway kept requests for seconds, and some writes ended unknown. [That was a regression](../bugs/an-overloaded-gateway-kept-too-much.md), and its mend has run only among played members.
The ring was then kept for two minutes more, to try [a spin on the transport's lock](../decisions/the-protocols-thread-only-looks-packets-over.md#the-transports-lock).

### What stands in the way

| gap | the measurement that shows it | what it would take |
| --- | --- | --- |
| A gateway's gets at 68,000: 201 / 543, against 130 / 220 | The same gateway meets it at 20,000. At 68,000 its lanes ran for 2.9 cores and queued for 1.7 while 2.2 were idle, and the tunnels and the emulator took 2.0. The lanes never passed 3.0 cores, on either machine. | Sessions split among the hatches, as [their one lock](../decisions/the-protocols-thread-only-looks-packets-over.md#what-stands-in-the-way) is then held 70% of the time. [Cores that wake quickly](the-rigs-threads-were-not-the-gateways-trouble.md). |
| The most that it serves: 109,000 and 65,000, against 110,000 and 80,000 | By Redis that is on the faster machine, with waits of seconds. Over HTTP/2 the ports take 1.8 cores, against 0.7 by Redis at that rate. | The same, and [HTTP's cost has no one place](../decisions/the-protocols-thread-only-looks-packets-over.md#what-stands-in-the-way). |
| The cut's first 10 s: 6.2%, against 2% | A node's work still rises 2.5 times, from 1.25 to 3.2% of a core, and it sends 106 datagrams a second, against 56. Copies are 14 KB/s of that, news 13, heartbeats 4.7 and ballots 4.6. The rehearsal's 3,000 had the same rise, and 1.7%. | [The first peak has no one cause](../decisions/a-cut-leaves-time-for-requests.md#what-stands-in-the-way). The machines carry 16 nodes to a core, and a volunteer's carries one. |
| The p99 after that: 576, against 400 | It is 337 through the 89 machines with under 10% stolen, and 1,938 through the nine with over 30%. | Machines that keep their cores |
| `rough`: 0.06%, against 0.03% | It is 0.025% through all but the twelve machines with over 30% stolen. | The same |
| Gets through every node: 150 / 304, against 140 / 265 | Cold gets meet it. 27% of gets went by a hub, and from South America all gets had a p99 of 370, against 250 for cold ones. Quiet machines miss as much. | Several rosters for a hot key, or [more addresses than a router bears](../decisions/seats-for-far-readers.md#what-stands-in-the-way). The simulator's 23 rings of 28 are not confirmed: this one real ring missed. |
| A request's processor time: 3.7 ms, against 1.7 | The protocol's thread takes 67 turns a second, of 142 µs each, for 56 datagrams each way. | [Half the datagrams](what-a-wake-up-costs.md#what-stands-in-the-way-of-17-ms) |
| Six cores at seven copies: about as 0.5.0's 2.8 times etcd, against 5 | [A request takes 68 µs](what-a-wake-up-costs.md#six-cores-at-seven-copies), where that allows 30, and no part has over 15%. etcd was not timed again. | |
