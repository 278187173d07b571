# Hot keys

## The problem

At Zipf 0.99 the hottest key takes 2,400 gets a second, and at Zipf 1.2 about 11,000. Each goes to the same seven home
servers, with 10 Mbit/s uplinks. Every one of 20,000 nodes asks for it only once in a few seconds, so combining at the
entry node saves nothing, and those seven meet the whole ring in half a minute. Leases and stale answers are ruled out.

[The docs](../../docs/internals/hot-keys.md) describe today's design. [The end of this entry](#the-design-of-020) has the one before it.

Figures are simulated unless they say otherwise, and of one seed each: a few milliseconds mean nothing. Unless a row has other flags, it is from
`ringkeep-sim scale --nodes 20000 --keys 5000000 --records 50000 --ramp 3 --warm-up 6 --seconds 4`. Waits are p50 / p99 of all gets, and KB/s is the busiest node's.

## What the traces of 20,000 real nodes taught

- **Hubs queued for an equal share that nobody had granted.** 128 hubs served all keys, and each assumed that a key's members had 10 Mbit/s. The busier ones overran their share.
- **Every fallback led to the members.** A reader whose hub was slow went to them itself, then through relays, then with lookups. Each step cost them more: a read of 120 bytes
  drew 750 from a sealed member. Three keys stayed down for as long as the load lasted.
- Each guard that 0.2.0 added cured one run. None let a member say what it could take, which was the missing fact.

So the design has one rule: **the member says how much, and nobody's failure sends them more.**

## The two designs

Both have granted rates, far readers going direct, and the same get. They differ in whether the hubs' IDs follow from the key. `cf31897` has the shared ones.
"Five" is a map that neither was tuned to: five regions with shares of 3 to 40%, 1% loss, 20 ms of jitter and 6 Mbit/s. It ran with `--keys 20000`, so its top key has about 9% of the gets.

| | 0.2.0's hubs, with the send budget (`2413d3f`) | 128 shared hubs | 32 for each key (`9b2e803`) | and more for places without one (`59a5455`) |
| --- | --- | --- | --- | --- |
| `wan.json`, `catalog` | 135 / 350; 690 KB/s | 133 / 294; 775 | 133 / 297; 383 | 135 / 294; 428 |
| `flash` | 163 / 660; 907 | 157 / 305; 1,087 | 148 / 334; 628 | 151 / 301; 618 |
| `contended` | 139 / 429; 968 | 137 / 344; 1,027 | 136 / 327; 1,042 | 139 / 323; 1,124 |
| `homes.json`, `catalog` | 135 / 616; 845 | 134 / 297; 632 | 134 / 307; 377 | 136 / 297; 404 |
| `flash` | | 160 / 330; 1,241 | 151 / 364; 569 | 154 / 317; 690 |
| Measured cities, `catalog` | 153 / 424; 758 | 150 / 350; 1,191 | 150 / 357; 404 | 152 / 382; 405 |
| Five | | 204 / 531; 703 | 190 / 432; 615 | 201 / 454; 582 |

Cold keys have 128 / 246 on the first two maps, 138 / 313 on the cities, and 156 / 337 on five. The first column's `wan.json` rows ran for 6 s after 7.

We expected hubs for each key to win everywhere. They lost on `flash`, as a region with 4% of the nodes has none of 32 hubs one time in four, and nearly always has one of 128.
Shared hubs lose where lines are tight, since 128 split what the members grant, and they double the busiest node's bytes. So hubs are each key's own, and a reader with none nearby looks
through 96 more IDs for the first that is. The last column also gives direct readers fewer of a router's addresses, [which is what the cities and five paid for](#how-many-go-direct).

With 16 and 64 hubs for each key, `catalog` had a p99 of 301 and 296, and 396 and 732 KB/s where 32 had 619.

## What each part gains by itself

| part | without | with |
| --- | --- | --- |
| Grants, with the new hubs: `--nodes 2000 --uplink 2 --workload flash --rate 20000 --seconds 15 --seed 5`, failed or over 1 s | 21.7%, and rising | 0.09%; 0.03% at `59a5455` |
| Far readers go direct: p99 | 325 | 298 |
| Members keep versions, and send a changed record unasked; direct readers are ranked better: p99 of `contended` | 487 | 328 |
| A member sends a hub each version once, though its rounds overlap: the busiest node | 619 KB/s | 383 |
| Rounds are shared on one network too once they are slow: the fault suite's `hot-key`, real processes | 0 of 2 passed | 4 of 6 |
| And a late batch of one key sends its next gets to those rounds | 4 of 6 | 8 of 8 |
| A get asks the owner at once when newcomers and the dead leave no spare: p99 with four members stopped, real processes | 1,292 and 1,235 ms | 562 |

Proofs were 82% of a simulated cut's processor time. A get now drops a report that it already has, and tries no proof short of a quorum.

Three seeds of 30 s at `59a5455` or just after (`--warm-up 12`) gave 136 / 291 to 296 ms, 0.0003 to 0.0011% failed or over 1 s, 387 to 427 KB/s and 3,298 to 3,771 addresses at the worst node.

## How many go direct

The detour costs one more pair of home lines, about 40 ms. A tenth of `wan.json` is 240 ms from most quorums, so through a hub it waits about 290, and a p99 of 265 needs it all to go direct, with Oceania.
That is about 3,000 addresses for a member of a top key, before its own 900. So **the targets of 265 ms and 3,000 addresses can't both be met this way**, and we kept the routers' limit at first. [The next section](#the-tail-traced) goes the other way.

| who may go direct | `wan.json` | cities | the most addresses in 30 s (`--warm-up 12 --seconds 30 --seed 1`) |
| --- | --- | --- | --- |
| 1,000 nodes, or 45 strangers a second; hot from 90 reads a second | 297 | 357 | 4,184; over 3,400 at a dozen more |
| The same with 2,000 nodes | | 335 | |
| **1,000 nodes, or what other keys leave of 56 strangers a second; hot from 70** | 296 | 382 | 3,771; the next 3,049 |
| The same with 2,000 nodes | 294 | 356 | 4,349; over 3,000 at a dozen more |

The worst node is a member of the third hottest key; we did not find why it meets so many more than its fellows. With 4,000 nodes allowed, p99 was still 295, as the members' lines then set the limit.

A reader first ranked itself among its key's 32 hubs. That sample is too small: twice as many went direct as had been granted. It now takes 255 nodes.

## The tail, traced

The design above had a p99 of 289 to 294 ms, where a model of it reaches the cold keys' 245. So each get was made to log its way: whom it asked, which hub, and every report, the hub's too.
On `wan.json` waits come in steps, and nothing lies between 250 and 285 but detours, so we counted the gets over 265 ms. The p99 meets that when they are under 1%.

| the gets over 265 ms, as a part of all | before (seed 0) | after (seed 101) |
| --- | --- | --- |
| Plain gets, nearly all from Oceania | 0.60% | 0.50% |
| Direct readers of hot keys | 0.32% | 0.12% |
| Through one hub | 1.27% | 0.30% |
| Through a second hub | 0.14% | 0.05% |

Seed 0's second key has an unlucky roster, which is 0.5% by itself. The model has no loss, no writes and no cold keys in a router's table, and its rosters are the best there are. Here a seventh of them have three seats in
Europe and one in South America, and Oceania then waits 290 ms for any key. So **cold keys use up half of the 1%**, and hot ones can't have much of a tail at all.

A quicker ring has the same hot keys: 4,000 nodes at the full rate, with four of five requests for keys past the 200th left out and the rest weighted, and members told that the ring is five times as large. That took a
throwaway patch, and a third of the work. `--nodes 5000` alone does not do: its hot keys are a quarter as hot, and its members hear as many cold reads as ever.

| what the logs showed | change | what it gained |
| --- | --- | --- |
| Direct readers got what cold keys left of a router's room. That was 5% for nearly every key, and differed between members and from second to second. | A fixed 1,400 addresses: 7% for the top key, and up to 30% for lesser ones | With the next two: cities 382 to 327 ms, and `wan.json` to 280 |
| On the cities, the nearest hub often lay away from the members. | Readers take the hub with the shortest whole way. | Not measured alone. For all readers it had one central hub meet 2,400 nodes in 4 s, so only remote ones do. |
| All hubs read every 20 ms, though most of their readers had 100 ms to spare. | Central hubs read every 50 ms. | The busiest node, 417 to 326 KB/s in one seed, before the next change. Every 75 ms saved 44 KB/s more, and cost `contended` 13 ms. |
| Three members had the old version and one the new, so the reader waited for all seven. | A member that a write overtakes reports again to far readers. | 1.23 to 1.11% on the quick ring, for 30 KB/s. Under `contended` it cost 31 ms, so a key that is written three times in 300 ms gets records unasked instead. |
| An answer with a record was sent once, and its loss cost a timeout and a whole read. | Its version follows, and the reader asks for the bytes. | With the next: second hubs 0.16 to 0.06% |
| A direct read was dropped for a hub after a stranger's timeout, just before its far members answered. | It has its own timeout. | |

| `--nodes 20000`, p99 of gets | before | after (`a0d1d0b`) |
| --- | --- | --- |
| `wan.json` | 289 | 260, 267, 268 |
| Measured cities, where cold keys have 313 | 382 | 325 |
| `homes.json` | 297 | 286 |
| `flash`; `contended` | 301; 323 | 300; 299 |
| A map and a skew that nothing was tuned to, where cold keys have 290 | 335 | 300 |
| The most addresses in 30 s, on `wan.json` | 3,253 | 3,786 to 4,184 |

That last map has six regions with shares of 3 to 34%, 1% loss and 8 Mbit/s. It ran with `--nodes 5000 --keys 50000 --rate 30000`. All but the first and last figures before are of 4 s.

**The addresses are the price.** The worst nodes have wide ranges, so we reckon that cold keys alone bring them over 2,000, and direct readers come on top. With 1,850 addresses for those, seed 101 had a p99 of 257 and a worst node of 4,204, against 267 and 3,614.
No setting that we tried meets both targets, and we chose the wait. Two ways might, and were not built: rosters chosen with the remotest readers in mind, and readers that ask only their quorum's last member directly, and hear the others through a hub.

What failed:

- **Granting far hubs three times the rate of central ones** (`03882e4`). The central hubs' readers became the tail: `contended` went from 305 and 314 ms to 369 and 330.
- **Shrinking the grant while replies queue.** No gain in six seeds of the crowd below.
- **Not asking again the members that have answered.** Five seeds of 2,000 then failed a request. We did not trace them, and take it that a changed roster goes unnoticed.

A wrong guess: the p99 of 600 ms under `rough` churn looked like a timeout. It is the 1% of entry nodes whose own lines are slow by 500 ms. Gets through the others have a p99 of 292.

### A full line made every key hot

`--nodes 300 --uplink 2 --workload flash --rate 8000 --keys 5000000 --records 2000 --churn none --warm-up 1 --seconds 12 --hottest die --hottest-members 3` is a test, and passed only by its seed.
In seeds 2 and 5 the top key stayed down. A survivor's line was full, so each of its keys had a tiny share, overran it and turned hot. Hubs combine nothing of a key with 20 gets a second, and each reader tried six, of which each
retried for 10 s: 2,200 reads a second came from the hubs of lesser keys.

| failed gets, of 85,000 | seed 2 | seed 5 |
| --- | --- | --- |
| Retries ask one member for the record, and a hub that has acknowledged gets longer | 11,672 | 7,677 |
| And a key turns hot by its bytes only if it would take a quarter of the whole line | 385 | 0 |

It now recovers, but slowly. In five seeds of six, 7 to 18% of gets still take over a second from 10 s on, where the test allows 1%.

## Spreading the word

We weighed three ways, and built the last.

- **The ring's news.** 0.2.0 drops a whole message that has a kind of news it doesn't know, and newcomers would need a list.
- **Gossip on reads and reports.** It costs no datagrams, but can't tell when to stop: a key that has cooled keeps being called hot by those who heard late.
- **A tree, started by one in 256 of the readers that had to learn it from a member.** It keeps no state and needs no acknowledgement, since whoever it misses starts the next.
  When 20,000 nodes start cold, each hears up to 20 words a second for ten seconds, and about one a second after half a minute.

A fall in the part that may go direct starts another word. On busy hosts that part swung, and words came to 5 to 11 packets a second for each node. Now only a fall below the last word counts.

Its price is that a node which joins later reads each hot key from its members once. In 0.2.0 its hub told it.

## When 20,000 nodes take a fallback at once

[The docs](../../docs/internals/hot-keys.md#when-gets-fail) have the bounds. For a key of 3,500 gets a second whose members stall, by calculation:

| | 0.2.0 | now |
| --- | --- | --- |
| Nodes that ask its members | All, after eight tries at a hub | Its hubs, and the twentieth that may go direct |
| Gets that each hub retries | Every round under way | Two |
| A sealed member's reply | 750 bytes | About 100 |
| Relays and lookups | One retry in 16, of every reader | Each node's successes, and two a second |

With `--nodes 4100 --rate 20000 --warm-up 3 --seconds 14 --cut-region eu-west` at `9b2e803`, on `wan.json` and `homes.json` alike, the rest served this much from 10 s on:

| workload | seeds | served | p99 of gets |
| --- | --- | --- | --- |
| `flash`, whose top key has the full ring's 3,300 gets a second | 1 to 5 | 99.993 to 100% | 313 to 334 ms |
| `catalog` and `contended` | 7, 8 | 99.96 to 100% | 306 to 352 |
| The same | 6 | **99.88 to 99.89%** | 315 to 372 |

In seed 6, four fifths of the failed gets were of cold keys, at the same rate on both maps. We take that for ranges whose quorum was in the region, but did not trace it.

At 20,000 nodes and the full rate (`59a5455`, `--warm-up 3 --seconds 12 --hottest KIND`), the top key's owner, or it and two more members, died, left or were displaced, under `flash` and `contended`, on both maps.
Of 31 runs over three seeds, 27 served everything from 10 s on, with a p99 of gets of 293 to 601 ms. The other four were all `contended` on `homes.json`, and served 99.65 to 99.94%.

## What collapsed then

In those, it is the top key's 250 writes a second that fail. We traced one (`--seed 1 --hottest die --hottest-members 3 --seconds 24`). The key's new owner had a slow line, 1 Mbit/s by what got through, so its answers were late. Every open write was
then sent again twice a second, with a relay and a canvass: it heard 1,900 writes, 1,400 relayed copies and 3,600 canvasses a second. The pile does not clear until the load ends.

| change | failed writes, of about 6,000 of that key | gets: over 1 s; failed |
| --- | --- | --- |
| None | 5,313 | 22,370; 0 |
| Writes are retried ever more seldom, and a full line vouches for no paths | 4,839 | 21,006; 0 |
| And a choked owner hands over ([bad lines](../../docs/internals/bad-lines.md)), with other changes of that hour | 3,743 | 57,039; 227 |
| That, with no route in a refusal and no answer to copies while the uplink is full | 2,287 | 64,730; 8 |
| Instead, members answer hubs before writers that ask for the route | 3,856 | 50,419; 11 |
| Both, as it is now | 2,358 | 68,579; 18 |

All are kept, and none cures it. After the handover, writers still guess the slow node from their tables, and each must be refused and then learn the route from members that are already full. We think that
a hot key's writers should be told its owner as its readers are told its heat, or go through its hubs. Neither was built, and [the cause was another](a-busy-keys-writers.md).

## Keys that are also written

The old design had three ways to read, by how often a key changed. Now there is one. A log of each slow get showed nearly always the same story: the proven version was that of the member which completed the quorum,
and the bytes had come from the nearest, read 100 ms earlier. By the second trip the holder had moved on. So members keep their last versions for readers that name one, and send a record that has just changed without being asked.

`contended` then still missed 300 ms. When members differ, a proof needs the median of all seven, and the farthest is 290 to 320 ms from a twentieth of the readers.

## With 0.2.0

80 real processes on emulated `wan.json`, with 1,500 gets a second of one key and then 60 of a 64 KiB value. With a fifth of the nodes old, and with four fifths, no get failed and the history was linearizable.
The machine was too busy for the waits to mean much.

## What it cost

We set out to write less code, and did not. The files of hubs, rounds, gets and heat went from 1,439 lines and 37 constants to 1,679 and 34, tests aside. Enlisting, hailing, dismissal, three standings and three ways to read went.
Grants, far readers, kept versions and the bound on retries came.

## The design of 0.2.0

### What was built first

- **Stamps instead of values.** A get names the version that its entry node last saw, and members leave the bytes out.
- **Hubs.** Members tell readers that a key is hot. Readers then ask a nearby hub, which makes one round of reads for all
  the gets that arrived before it began. Hubs are the successors of 64 evenly spaced IDs (one for about 400 nodes). Each
  node hails 16 of them every ten minutes, and keeps the first to answer.
- **Combined writes.** The owner applies each write at once, but sends one key's state at most once in eight times its
  transfer time.

We had meant to combine along the finger tree. By our estimate, not by measurement, its 6.7 hops to random regions would cost
about 450 ms one way, against about 30 ms there and back to a nearby hub, so it was not built.

### What went wrong, in order

All figures are simulated, on `wan.json` with uplinks capped.

1. **One threshold for all rings.** At 70 reads a second, a 1,000-node ring sent most gets through hubs: p50 went from
   143 to 161 ms, and flat-80 ms p99 from 85 to 167. The low threshold exists only to spare home routers' tables, which a
   ring that small can't fill. Under 4,000 nodes it is now 800 a second.
2. **"Hot" could not get through.** With `catalog` switched on at once at 20,000 nodes, the top key's replies of 900
   bytes overflowed the uplink, and 70 to 80% were dropped, the hot flag with them. Readers retried, relayed, looked the
   key up and reported the members dead. It had not recovered after 11 s. A flooded member now sends the bytes only when
   it is the one asked for them, and a reader that hears from under half the members tries its hub before anything else.
   The same start now gives p50 134 ms and p99 300.
3. **Falling back made it worse.** With `flash`, hubs were slow because members were swamped, so readers gave up on hubs
   and swamped the members. Open requests grew by 10,000 a second without end. A reader now stays with a hub that is
   alive. The crowd clears about 4 s after it begins.

4. **Chasing a moving value.** With `contended`, a hub had the proof of a version but not its bytes, since flooded
   members left them out. It asked a member that had it, which by then had a newer one, and so on. Every get of that key
   piled up. Members now leave bytes out only for readers that have a hub to turn to. At 20,000 nodes `contended` gives
   get p99 452 ms, cold keys 296 and writes 379.
5. **On real processes** (8 nodes, 20 ms, 20,000 gets a second of one key) the key's readers filled the admission
   window, and other keys were refused. A get that can share a round already under way now takes no place in the window.
   Our first try checked that on arrival, and failed: clients send in bursts, and a whole burst arrived between two rounds.
   It is now checked as each leaves the queue.

### Who met too many addresses

At 20,000 nodes under `catalog`, 178 nodes met over 4,000 addresses in 30 s. We had blamed the choice of hubs by distance. Listing the
worst nodes with the keys that they held, and tracing a hub, showed two other causes.

- **Learning.** The worst were the members of the second to tenth hottest keys. Each reader heard "hot" from the members themselves,
  so those met the whole ring once, and for these ranks that takes about half a minute. Now a reader tells its hub, and the hub tells
  every node that has enlisted with it. A hub takes 800 at most.
- **Distance taken for overload.** A get that had heard from under half its members at its first timeout went to its hub. That was mostly
  cold keys with far members, whom the hub then met too: 175 of the 204 keys that one hub was asked for in 10 s, at 8,000 nodes. Such a
  get now waits one more timeout.

A key is also hot sooner at a member that is busy: above 20 reads a second, once all its keys come to 90.

`ringkeep-sim scale --nodes 20000 --records 200000 --ramp 20 --warm-up 5`, one seed each:

| | addresses: median, p99, worst | gets: p50, p99 | busiest uplink |
| --- | --- | --- | --- |
| Before (`e874e5b`) | 1,212, 3,715, 8,940 | 134, 300 ms | 331 KB/s |
| After | 1,150, 2,238, 2,943 | 140, 332 ms | 434 KB/s |

Gets are slower because more of them take the detour. Before, most nodes had yet to learn of most hot keys when the run ended. `contended`
went from 139 / 452 ms to 154 / 434, and `flash` from 163 / 412 to 168 / 409; those "before" figures are older runs. Cold keys stayed at 296.

### A crowd that never left

On 20,000 real processes at `110071a`, the ring came through a two-minute cut, and then 3.7% of gets kept failing until the load ended 110 s later.
Processors were 60% busy, `check` passed, and cold keys were at 304 ms. So it was a few hot keys. We did not record which nodes were full.

The simulator showed the same with `scale --nodes 4100 --hosts 20 --workload flash --rate 22000 --uplink 8 --records 50000 --ramp 4 --warm-up 2 --cut 2 --cut-for 8 --churn none`.
Once a hot key's members are swamped, its hubs get no answer, so every reader goes to the members itself, which keeps them so.

| change | simulated, one run each |
| --- | --- |
| None | 3,600 failures a second, 13 s after the healing, and rising |
| A failed get leaves the key hot, and a member that has sent 1,600 replies in a second answers only hubs | No better, in a harsher run. Lookups and relays together were nearly as many as reads. |
| Also, only one retry in sixteen from a crowd makes a lookup or uses a relay, and retries are a second apart (`70e3b8a`) | 47 failures a second at 13 s, and none at 19 s |

The wrong guess was that reads were the load. A lookup's answer names nine nodes, and every one for a key comes from that key's successor.

4,400 real processes would not stay stuck even with the old code, so the cure was tried at full size. There the last failure came about 20 s after the healing.
That run had 200 machines where the first had 163, and other IDs, so it supports the cure without proving it.

### Where the 100 ms went

With [placement by distance](placement.md), cold gets had a p99 of 247 ms and all gets 324. These runs are simulated, one each, of 3 to 5 s, with
`ringkeep-sim scale --nodes 20000 --records 100000 --churn none`. `d417470` switches the options by environment variables. Other changes
landed between the runs, so a few ms mean nothing.

| `catalog` | hubs | p99, `wan.json` | [measured cities](placement.md) | busiest uplink |
| --- | --- | --- | --- | --- |
| The first to answer of 16 at random; rounds an eighth of a timeout apart | 64 | 324 ms | | 522 KB/s |
| The 16 nearest by position; rounds 26 ms apart | 64 | 293 | | 448 |
| The same | 128, 256 | 296, 296 | | 374, 309 |
| Always ask two hubs | 64 | 279 | | 706 |
| Acknowledge, and repeat the answer | 64 | 290 | 390 | 528 |
| The same, with rounds 51 ms apart | 128 | 293 | 358 | 450 |
| **The same, with no wait within the hub's share** | 128 | 282 | 349 | 463 |
| No wait, every member asked, and 30 Mbit/s uplinks | 256 | | 330 | 544 |

- **The choice of a hub, and the wait for its round,** were about 30 ms. Sixteen random hubs miss a region with 4% of the nodes half of the time,
  and those readers are the tail already. The two were not measured apart.
- **Losses** were about 10 ms. Two hubs hide them with the least code, but double the members' load. So the hub acknowledges at once, and a
  late acknowledgement sends the question to a spare. The acknowledgement carries the likely record, which leaves an answer short enough to send twice.
- **The detour itself** is the last 35 ms: one more pair of home lines.

On measured cities the distance to the nearest hub matters, and 256 would be better. But each hub's share of a flooded key's members would
halve, and its readers would wait up to 85 ms for a round. Two tiers of hubs would serve both, and were not built.

A hub whose answers take over half of a home uplink answers no hails, and sends away one asker in sixteen. In the run of
[the crowd that never left](#a-crowd-that-never-left), 724 gets failed without that, and p99 was still 0.9 s after 21 s. With it none
failed, and p99 was 335 ms from 12 s after the healing. Other changes came in the same commit.

### Keys that are also written

Under `contended` the top key changes about 33 times a second by calculation, so its members seldom agree. A proof then needs the median of all seven reports, or
later reports from the nearest, and the bytes of that very version.

| for a key that keeps changing | get p99 |
| --- | --- |
| `720acaf` | 435 ms |
| A get lends its reports to earlier ones; 64 hubs, 52 ms apart; one source | 367 |
| The same with 128 hubs, 102 ms apart | 392, 398 |
| Every member sends the record in each round | 847, and writes 6,851: the members' uplinks overflowed |
| Stamps are asked for again in every round, and rounds are 59 ms apart | 685, and writes 4,953, likewise |
| **A lone get asks all for the record and again for stamps; gets in company take two sources; members cap the bytes** | 370 |

The target of 330 is missed. The top key's members can't send each hub every version, so a hub waits for a version that it caught.

Two wrong guesses. "Changed in the last 2 s" was true of `flash`'s top key half of the time, which gave it this costly treatment and a p99 of 395 ms; two
changes in eight rounds gives 304. And a fixed share was thought to bound the load, but late reports bring on more reads, so a hub now also slows down when
its rounds pile up.

Those two guards against overload have a price. With them `flash` has a p99 of 365 ms, not 304, which misses its target of 330. Letting ten rounds be under way
instead of six gave 348, as a far hub has seven with no overload at all. Letting answers take three quarters of an uplink gave 339. Neither was tried under
overload or with the other, so neither was kept.
