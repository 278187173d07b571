# Gets that allow an age

A catalog page is three dependent gets: 390 ms at the median and 750 at p99. A linearizable get that survives three losses must hear four members, and plain gets were within 5 ms of that floor. Most pages could show a record that is some seconds old.

## The designs

Floors from a model with the real placement, `catalog`, jitter and loss, as p50 / p99 in ms. Costs are reasoned.

| design | get | write | get, cities | get, gateway | what it costs |
| --- | --- | --- | --- | --- | --- |
| Plain | 127 / 245 | 146 / 316 | 138 / 310 | 104 / 164 | |
| An age, from caches alone | 104 / 243 | same | 115 / 301 | 0 / 156 | The tail is cold keys, so it stays. |
| **An age, from the nearest member too** | **34 / 171** | same | 42 / 223 | **0 / 49** | Clients must ask for it. |
| Leases for all members | 36 / 279 | 269 / 521 | 56 / 302 | 30 / 254 | Default answers rest on clocks. Each death stalls seven ranges' writes. |
| Leases for a gateway | | | | 0 / 156 | A dead gateway stalls 18% of updates. |
| Read 3, write 5 | 84 / 226 | 177 / 318 | 93 / 280 | 50 / 107 | Three deaths stop a range: 18 a year, against 0.003. |
| Read 4, write 6 of 9 | 86 / 226 | 152 / 318 | 100 / 286 | 51 / 107 | 29% more copying, and every quorum rule changes. |
| Seats near the gateway | 106 / 297 | 125 / 317 | 121 / 328 | 49 / 105 | Losing Europe stops most ranges. |
| An age, and a learner in each region | 33 / 49 | same | 36 / 145 | 0 / 34 | Twice the disk and copying |
| Dependent gets overlap | same, and a page 199 / 565 | same | same | same | Clients must handle a wrong guess. |
| A central node follows links | same, and a page 361 / 544 | same | same | same | Nodes must parse values. |
| The entry node proposes to 6 of 7 | same | 166 / 314 | same | same | A second write protocol, for no gain |
| An age, and one seat for remote readers | 34 / 142 | 151 / 316 | 42 / 205 | 0 / 51 | The gateway's write p99 goes from 187 to 230. |

The third won: nothing is stored, no write waits, and plain gets keep their promise. [Ages](../../docs/internals/ages.md) describes it.

## Choices within it

| choice | why |
| --- | --- |
| A header of our own | Proxies add `Cache-Control: max-age` to requests by themselves, so plain gets would turn stale unasked. |
| A member keeps the earlier record of each changed key | Declining keys that changed since the vouch would spare those records. It doubles the gateway's modelled p99. |
| Vouch only on demand | A trial that always vouched took an idle node from 760 to 1,360 bytes a second. The price is that a quiet range's first get is a plain one, after one wasted round trip. |
| The first tries stay open beside the plain get | Dropping them left 0.2% over 1 s under `rough` churn. |
| The fallback is an ordinary get under the same ticket | It passes admission and shares rounds as any other, and no part of the plain way knows of ages. |
| Only a new errand passes admission, and with no key | A range with no quorum is *stuck*, and its excess is refused. These gets must pass there, and must not make it seem served. |
| Sureness of the time is needed to take a vouch, but not to age it | A cut-off node is never sure. With the trial's rule it answered nothing after a few seconds. |
| A later postmark adds to ages, and does not stop them | One peer whose clock leads by a second would otherwise turn a gateway's whole load plain. |
| `READONLY` refuses writes | A write on that connection would likely be made from an old read. |

## A changed program

A member's altered rows or memory are never served: its run must have matched by hash, and each kept record has a print. A member or hub that lies can still forge an answer.

| defence | cost | what it leaves |
| --- | --- | --- |
| A hash tree whose root a quorum has signed | A range of 100,000 records needs a path of 17 hashes and four signatures, 800 bytes on an answer of 500. Each write updates the tree on seven members, and each kept state needs its old paths. The reader must know the roster from elsewhere. | A wrong roster, and an age that its orderer makes up |
| Spot checks by plain gets | 1% of checks add 4% to the datagrams. | Every forgery before the first check. A check that finds another version proves nothing, as the key may have changed, so a liar need only make the version up too. |

Neither is built. The tree would spend the bytes that this design saves, and spot checks can't convict. Invited nodes are trusted not to lie, and [the promises](../../docs/promises.md#ages) say what that means here.

## Figures

One run each, with an age of 10 s. Waits are p50 / p99 in ms.

| `ringkeep-sim scale --max-age 10` with | gets | beside that |
| --- | --- | --- |
| `--nodes 1000` | 35.5 / 184.8 | Plain: 129 / 245. A node sends 26.5 datagrams a second, not 49.6. 0.09% fall back to a plain get. |
| `--nodes 20000 --seconds 8 --keys 5000000 --records 200000` | 35.1 / 185.4 | Writes 149 / 318. None of 544,000 requests failed or took 1 s. |
| 2,000 nodes on cities | 53.6 / 246.9 | The model's floor is 42 / 223. |
| 1,000 nodes, `rough` churn, 60 s | 35.6 / 371 | None failed, and 0.009% took over 1 s. |
| 1,000 nodes, eu-west cut off, an age of 600 s | 36 / 195 outside | All were served outside, and 93% inside. |
| `flash`, with 200 puts a second on the hottest key | 30.8 / 182.8 | |
| 300 nodes, one request a second in all | 138 / **377** | Plain: 129 / 242. Most ranges are quiet, and most nodes read too seldom to learn that. |
| 500 nodes, two requests a second through a gateway | 102 / 156 | As plain. It was 131 / 184 until a reader whose ranges are mostly quiet began both gets at once. |

`ringkeep-load bench wan --nodes 600 --keys 20000 --seconds 30 --max-age 10` gave 37.6 / 188.5, and none of 67,708 requests failed. The mean node sent 7.9 KB a second, and the busiest 33.

`bench/gateway.py --connections 1024 --seconds 6`, on 32 quiet cores, before lanes had their own sockets. Every answer was right.

| offered | plain | `--max-age 10`, two runs |
| --- | --- | --- |
| 68,000 a second, Redis | 47,000 served, at 141 µs each | All served, at 45 and 39 µs; 48 / 185 and 68 / 259 |
| 150,000, Redis | 48,000 | 95,000, with a full socket; and all, at 32 µs and 121 / 271 |
| 68,000, HTTP | | 50,000 and 61,000. The ports took 45 µs a request. |

A Redis answer waits for those before it on its connection. Over HTTP at 3,000 a second, on a busy machine, gets took 30 / 54 and 29 / 68.
Other such runs had a p99 of 200 to 259. The likely cause is that a gateway among 20,000 waited up to two minutes to measure its position, as one run showed. A reader with no position can't tell which member is nearest.

## The slowest hundredth

Each errand was traced in the simulator, with an age of 10 s. These are percentages of all gets, at or over the p99.

| the get was slow because | 1,000 nodes on `wan.json` | with the rule below | 2,000 on cities | with a rule like it |
| --- | --- | --- | --- | --- |
| No member is nearer | 0.41 | 0.80 | 0.22 | 0.67 |
| **A farther member was asked** | **0.47** | 0.02 | **0.71** | 0.26 |
| A datagram was lost | 0.10 | 0.15 | 0.05 | 0.05 |
| The member had no vouch | 0.02 | 0.03 | 0.02 | 0.02 |

I had expected losses and missing vouches. But routes bend, and no positions fit them all. From Oceania, South Asia is 170 ms away and seemed 240 to 295, so readers asked America, at 220.

| way | p99: `wan.json`; cities | bytes a second on `wan.json` |
| --- | --- | --- |
| As it was | 185.0; 247.9 | 7,294 |
| Correct positions by what pings have shown of each place | 183.0; 246.7 | 7,342 |
| And by what reads have | 176.0; 247.4. Between cities, the errors are those of pairs, not of places. | 7,384 |
| A reader whose nearest member seems over 130 ms away asks up to two more, within 80 ms of that | 175.3; 240.2 | 7,852 |
| Over 200 ms: all within 80 | 180.8; 239.0 | 7,299 |
| **Over 175 ms: all within 80** | **175.3; 237.5** | 7,430 |

Those are single runs of seed 1. With seeds 2 and 3, the last took `wan.json` from 183.5 to 174.7 and from 175.2 to 172.1, for 0 to 2% more bytes. Between cities it costs 7%.
As it was kept, it leaves out members whose round trip was measured. Those are no guesses, and a queue on the reader's own line must not make it ask seven. Cities then gave 53.7 / 237.9. The commit `611219a1` has the trials and the trace.

On 600 real processes, `aged` ran alone on a quiet machine, in turn with the commit before. No request failed.

| | p50 / p99 of gets | the mean node's bytes a second | writes |
| --- | --- | --- | --- |
| Before | 37.4 / 188; 37.6 / 216; 37.7 / 189 | 7,660; 7,843; 7,788 | 152 / 321; 155 / 320; 153 / 324 |
| With the rule | 37.2 / **189**; 38.7 / 180; 38.4 / 178 | **7,862; 7,878; 7,930** | 151 / 322; 154 / 323; **185** / 327 |

Each run draws new regions and keys, and I take the writes' 185 for that: the rule touches no write, and a simulated seed's median has moved as far for a changed seat.

### What stops the p99, and the bytes

**The p99** moves in steps. From East Asia, a range with no member nearer than eastern America is 180 ms away, or 189 with jitter and a real machine. Gets with no member under 180 were 0.5% in the simulated ring above,
and losses add 0.15. But the top key is 9% of a small ring's gets, and East Asia a tenth of its readers. So where that one key falls so, the p99 is on that step whoever is asked. That fits the one run at 189, which was not traced.

**The bytes.** This is what a node sends a second, of 600 simulated ones and before the rule, with each datagram's headers shared among its messages.

| for | bytes | could it go? |
| --- | --- | --- |
| Writes: six copies, their receipts, and each sent twice to its orderer | 2,650 | The second sending is 250, and holds the writes' p99. |
| One question and answer for each get that misses the cache | 1,650 | No |
| A far reader's second question and answer | 400 | Then 0.2% more of the gets would be over 200 ms, by estimate, which is more than the p99 has to spare. |
| Postmarks, of 12 bytes each, with their share of the headers | 900 | No. A node that is put back finds out by them. |
| Vouches, and the beats that confirm them or keep a range | 550 | About 60, by sending no notice of an unchanged state |
| The ring's upkeep and its clock | 950 | 200 of it ends after a ring's first minute. |
| In all | 7,100 | |

So this design's floor is 7.1 to 7.4 KB in the simulator, and the rule adds up to 0.14. Real nodes send 0.5 more, which was not traced: they have just joined, and the simulator's start with their positions and tables.
The two targets pull against each other, and the wait was given the bytes.

## The seat for remote readers

A range's last seat goes to the candidate that leaves the others, as a sample of all readers, nearest to a member. Zones and slow lines still come first. The first trial's code was lost, so it was written again, in `611219a1`.
These are simulated, with 1,000 nodes and without the rule above.

| | as it is | with the seat |
| --- | --- | --- |
| Gets with an age, p99, in three seeds | 185.0; 183.5; 175.2 | 168.7; 170.3; 169.8 |
| Writes beside them, median | 151.8; 148.0; 150.8 | **174.1**; 149.3; 153.3 |
| 2,000 on cities: gets with an age; writes | 53.8 / 247.9; 173.8 / 359.7 | 54.2 / 241.3; 176.3 / 362.0 |
| Plain gets; writes | 129.4 / 244.2; 151.6 / 319.5 | 130.7 / 244.9; 158.5 / 318.2 |
| Through a gateway: plain gets; writes | 105.1 / 167.1; 126.8 / 206.1 | 105.9 / 178.6; 128.6 / 216.8 |
| 50 joins: changes of rosters; bytes a second that a node copies | 292; 26 | 329; 32 |
| eu-west is cut off: failed or over 1 s outside; changes of rosters | 0.11%; 1,638 | 0.14%; 1,847 |

It does not reach 150, likely because a range's 16 candidates are a poor sample of its readers, and often none of them is in Oceania or South America. It gains 2 to 7 ms more than the rule, for every write, every gateway and an eighth more moves.
Every ring would also move ranges at the upgrade, and releases would disagree on placement until then. It was not kept.

## What was not kept, or not removed

| | why |
| --- | --- |
| The seat for remote readers | It was tried twice, and [loses overall](#the-seat-for-remote-readers). |
| Hubs' rounds and grants stay | Plain gets of a hot key need all of them. These gets share only the choice of a hub, and the word that a key is hot. |

## What failed

- One search over all widened gets took over 100 GB. Each answer is judged alone instead.
- A trial's seeds missed the removal of the confirmation, and of the wait for chosen writes. Both now have a story and the model checker.
- `internet-ages` failed once: 2 s after a cut was mended, 11 gets were refused as too many. Uplinks were full, and these gets stood in one line with all others. Now the ports leave them to the cache, and 256 may pass the line.
