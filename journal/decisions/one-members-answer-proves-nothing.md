# One member's answer proves nothing

A test patched one read-only member of sixteen. It forged 12% of the gets of its keys, or turned 56% into "not found". Sums had since stopped the plainest forgery, but a fresh member's word still stood alone.
The aim is no Byzantine consensus: a member that lies in its answers has one vote, and no more.

## What one member could do, and what stops it

| lie | rule |
| --- | --- |
| Its roster has one seat | [A grown ring](a-ring-declares-that-it-has-grown.md) drops such reports and receipts. Other sizes count only with their like. |
| It reports from every seat | A reporter has one seat in each epoch. |
| A state of its own, at a stamp between two honest ones, or beside hollow members | A state needs two holders. That replaced the rule that a restarted member's state needs a second. |
| A true state that is not yet chosen, at an earlier stamp | The state counts from the second holder's stamp. |
| Other bytes, beside members that give no sum | Bytes need two equal sums. |
| It sends the last receipt of a write, with another result | Receipts count together only if they are equal, and each member gives one. |
| It changes a page that it sends for a busy orderer | The orderer sends the reader the page's sum. The member used to check that itself. |
| It changes a copy | Nothing new. A copy counts only once it matches the orderer's by hash. |

Taking out the first or second rule of receipts, the rule on seats, two holders or the page's sum each fails a story in `tests/liars.rs`.

## What it costs

`ringkeep-sim scale --nodes 300 --records 6000 --warm-up 5 --seconds 20` on `wan.json`, seeds 1 to 3, with and without the clause on two holders. Each run has about 18,000 gets. Real processes were not timed.

| load | gets' p99, ms | writes' p99, ms |
| --- | --- | --- |
| As it is | 245, 293, 247 | 317, 318, 316 |
| With 50 more puts a second to the hottest key | 292, 295, 291 | 319, 362, 328 |

Every figure is the same both ways. The rules on sums and receipts add no wait among honest members, and were on in both.

## What failed

- **Two absences at one stamp.** The p99 stayed within 1.3 ms, but one to seven gets in each run took over a second, where none had. Sweeps leave an absent key a stamp for each member, so those went to the orderer. An absence is now seconded by the next stamp above.
- **The next stamp on either side.** Two of the first 150 new seeds with a liar hid a put: a laggard's absence from before it seconded the liar's denial at its true stamp.
  A liar that also claims the laggard's stamp can do that under any rule, as the two are a quorum. But the stamp below was never needed, so it went.
- **Lying to a new orderer under faults.** In one seed of 30 the orderer had restarted, the third member had missed a put, and the liar denied it. The liar and the laggard are a quorum, so no rule for a majority can tell.
  The seeds' liar now spares new orderers. The stories, in which the honest members have every write, do not.
- **Two holders in the main model.** Among three seats they are a quorum, so the model no longer needed the clause that a state be chosen. It now checks the weaker rule, which gives every answer that the stronger does. `liars.rs` models the stronger, with up to seven seats.

## Not built

| what | why |
| --- | --- |
| A second hub for each get | It doubles the hottest keys' traffic, and two hubs seldom agree on a key that is being written. |
| Checking an orderer's pages and feed | Any member can bid, and an orderer can write. So a changed one would forge the record itself. That takes signed writes. |
| Naming the liar | The newcomer that copied from it is named, as it can't tell a forged copy from its own disk's doing. |

[The promises](../../docs/promises.md#changed-programs) list what is left, and [a later entry](what-one-liar-is-left-with.md) narrows it.
