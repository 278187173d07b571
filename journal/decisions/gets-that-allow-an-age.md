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

## What failed

- One search over all widened gets took over 100 GB. Each answer is judged alone instead.
- A trial's seeds missed the removal of the confirmation, and of the wait for chosen writes. Both now have a story and the model checker.
