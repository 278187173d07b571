# What a wake-up costs

**Problem.** A request cost 3.4 ms of processor time over a ring of 20,000, against a floor of 0.5 and a target of 1.7. The plan was to remove the wake-ups that a request doesn't need.
**The target is still missed.** Few wake-ups are needless, and each is dear because all that it touches is cold. The changes here gain 2 to 3%.

Figures are from a virtual machine of 32 AMD EPYC cores, which other work kept full, and which has no hardware counters. Rings ran `bench wan --churn none`, at 3.4 requests a second for each node.
Two builds' rings ran side by side on the same cores. Times are the threads' `schedstat`, and shares are from `perf record -g`. Every history that ran to its end was linearizable.

## By thread

Rings of 36 at `e3a77a0f`, over three spells of 8 s.

| thread | turns a second | µs a second: release, with no link-time optimization | as packaged |
| --- | --- | --- | --- |
| `ring` | 62 to 69 | 10,800; 10,700; 12,100 | 6,800; 6,000; 6,900 |
| The ports | 19 | 2,100; 2,100; 2,400 | 1,400; 1,400; 1,600 |
| `sync` | 24 to 27 | 1,200; 1,300; 1,500 | 1,300; 1,200; 1,400 |
| `upkeep` and `streams` | 2 to 5 | 810; 650; 750 | 780; 900; 900 |
| **A request, in ms** | 33 | **4.4; 4.3; 4.9** | **3.0; 2.8; 3.2** |

So the package's build saves 35%, twice [what its profile does alone](../decisions/profile-guided-build.md). A figure from any other build overstates what a volunteer pays.

## By cause

A trial build read the thread's processor time at each round of the driver, and named the round by its inputs. This is a ring of 100 over 40 s, with no link-time optimization.

| the round's input | a second | µs each | share of `ring` | could it go? |
| --- | --- | --- | --- | --- |
| A read | 15.5 | 155 | 28% | Only the spare, one in five. [Without it](../decisions/whom-a-get-asks.md), one lost datagram costs a get a second round trip. |
| A report | 13.2 | 116 | 18% | The same. A get's reports come from different distances, so they share no round. |
| A write: submit, accept, accepted, receipt, outcome | 7.3 | 156 | 13% | No |
| A timer | 4.4 | 213 | 11% | About half could ride on other rounds. That saves only the waking, under 2% of the node (calculated). |
| A client's request | 3.3 | 240 | 9% | Only with the ports on this thread, [which was dropped](cost-of-a-request.md#http) |
| A finished sync | 3.2 | 109 | 4% | Only if this thread waited for the disk |
| Heartbeats, checks of the time and beats, with their answers | 3.6 | 139 | 6% | They find deaths and pauses. |
| The budget's pings and their answers | 1.4 | 119 | 2% | They keep a base round trip for when the line fills. |
| Several inputs, and the rest | 5.2 | 170 | 10% | |

A round with nothing for the protocol took 78 µs. The ports' 19 turns are 7 for requests and answers, and the rest for the marks that date connections, for the timer wheel's early turns, and for new connections.
The `sync` thread's are 7 for each batch: its call, and the waits of two syncs.

## Why a round is slow

A C program forked 100 processes, each of which woke every 16 ms and went through 256 places in a random order.

| ns a place | in 4 pages | each in a page of its own | the same, on huge pages | the same, all prefetched first |
| --- | --- | --- | --- | --- |
| Data, each load waiting for the last | 158 | 396 | 238 | 49 |
| Code, which the processes share | 8 | 89 | 29 | 40 |

Of a packaged build's samples in the `ring` thread's own code, 55% follow a load from the heap or from a structure. The allocator has 13%, and no other load over 1%. So a round is about a hundred misses, one after another, in as many places.
Without link-time optimization, 38% of the samples are on a function's first instructions, in a thousand pages.

## What was tried

| change | gain by itself | verdict |
| --- | --- | --- |
| A record's check hashes its fields, and doesn't encode them first | From 3.8 to 2.3% of a busy ring of seven. With the next row, from 1.1 to 0.4% of a quiet node. | Kept |
| A cached record's bytes, and a run of prints, are prefetched | The checks from 2.6 to 1.7% of that busy ring, and prints from 1.9 to 1.5. Reading cells as a whole fell less, from 11.4 to 10.9. | Kept |
| The reserve's 17 files are counted only when that can matter | From 1.2 to 0.5% of a quiet node | Kept |
| The ring's clock is shared with the driver's copy, and a lone packet needs no list | The copy fell by 0.45% of a quiet node, and the clock's own code rose by 0.41. The miss had only moved. | Dropped |
| Prefetching the driver's 17 KB and the transport's 5 at each wake-up | 144 µs a turn against 143. With 8 or 24 KB of stack, 149 and 144. With all that they point to, 157. | Dropped |
| The same prefetches, and the allocator's next blocks, in the package's build | 109 against 119 in one ring, and 90 against 93 in another. Single seconds ran from 54 to 150, with the machine's other work. | Not shown either way. It needs a quiet machine. |
| Prefetching the 400 or 1,200 hottest lines of code | 163, 161 and 157, 164, against 163, 164 | Dropped |
| The heap on huge pages; no address randomization | 153, 164, 159 and 149, 158, 153, against 154, 165, 160 | As before, too little |
| Functions linked in the order of their samples, with no link-time optimization | 141, 151, 155 against 171, 171, 167 | Not tried on a package, whose profile groups its hot functions. |
| The package linked by `lld`, which sorts by the profile's call graph | 91, 91, 110, 93, 100, 96 against 97, 97, 106, 94, 97, 90 | No gain |

The shares are of one run each, and the first two were taken before rows got [prints from their bytes](../decisions/cheaper-rows.md). The three kept changes together are below what a ring's whole time can show here, as one ring's spells differ by up to a tenth.
The prefetches of state were switched every second inside one ring of 60, ten times each.

**Wrong guesses.** That the samples on functions' first instructions were loads from the table of global offsets: a build without that table cost the same. That prefetching would gain here as it did in the C program:
a round uses only part of those lines, and fetching all of them cost what it saved.

## Six cores at seven copies

`bench throughput --nodes 7 --replicas 7`, on a quiet machine of 32 cores, with no link-time optimization. The commits ran in turn, three times, and each search ran beside a fixed rate on other CPUs and the same disk.

| | 0.5.0 | `b422b687` |
| --- | --- | --- |
| µs a request, at 80,000 a second | 65, 68, 68 | 67, 70, 68 |
| p99 in ms, at that rate | 106, 362, 208 | 322, 385, 216 |
| The highest rate with p99 under 100 ms, in thousands | 52, 57, 62 | 67, 52, 67 |

So the fixes since 0.5.0 and the gains cancel, to within these runs' spread. These rates are far below [0.5.0's own figure](what-stops-a-small-ring.md#beside-041) of 101,000, which had link-time optimization and another day's machine.
etcd did not run, as only its slower 3.4 was at hand. **Five times etcd is still missed.** It allows 30 µs a request, and the profile has no place to save the rest:

| at 50,000 a second, on the crowded machine | share |
| --- | --- |
| The `sync` thread, three quarters of it in the kernel | 15% |
| The ports | 13% |
| Storing accepts; the orderer; reading records first, mostly those that are not cached | 10; 8; 6% |
| Decoding; encoding; encoding once more, only to count bytes for the budget | 8; 3; 2% |
| Sealing, opening, sending and receiving | 9% |
| Across all of those: the allocator; copying; trees; hash tables | 7; 6; 7; 4% |

The seven nodes use 5.1 cores at 20,000 a second, and 5.4 at 80,000, since they spend what is spare on shorter rounds. So a request's time means something only beside its rate.

## What stands in the way of 1.7 ms

As packaged, the ports, the syncs and the upkeep take 1.0 ms a request. That leaves 0.7 for 18 turns of `ring`, or 39 µs each, where a C program that only wakes, reads and sends [takes 18 to 32](cost-of-a-request.md#the-rooflines), and the node 97.
If every turn that the table calls avoidable went, with the ports' marks, a request would gain about an eighth (calculated). Halving it takes half the datagrams, as with reads from one member under a lease, which would make right answers depend on clocks.
