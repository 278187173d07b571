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

## What was not kept, or not removed

| | why |
| --- | --- |
| The seat for remote readers | On 1,000 nodes it took these gets' p99 from 185 to 170, and gained nothing on cities. It cost every write 5 ms at the median, and a gateway's plain gets and writes 9 to 10 ms at p99. The commit "Give a range's last seat to its remotest readers" has it, and the next removes it. |
| Hubs' rounds and grants stay | Plain gets of a hot key need all of them. These gets share only the choice of a hub, and the word that a key is hot. |

## What failed

- One search over all widened gets took over 100 GB. Each answer is judged alone instead.
- A trial's seeds missed the removal of the confirmation, and of the wait for chosen writes. Both now have a story and the model checker.
- `internet-ages` failed once: 2 s after a cut was mended, 11 gets were refused as too many. Uplinks were full, and these gets stood in one line with all others. Now the ports leave them to the cache, and 256 may pass the line.
