# Fingers or a table of all peers

**Problem.** By fingers, finding a key's replicas among 20,000 nodes takes four times as long as one ping, before the request has
even been sent.

**Simulated** on `wan.json` with 0.5% loss: 20,000 nodes, one lookup from each, upkeep with no churn unless stated
(`overlay/tests/figures.rs`).

| routing | hops | p50 | p99 | upkeep a node |
| --- | --- | --- | --- | --- |
| Fingers | 6.65 | 534 ms | 1,067 ms | 335 B/s |
| Fingers, the nearest of 9 candidates each | 6.64 | 279 ms | 620 ms | 784 B/s |
| **Table** | 1.00 | 136 ms | 328 ms | 560 B/s, under steady churn |

Near fingers are commit 92e944d, removed in 46f32f7. They halve the wait, but that version fetches and pings all nine candidates at
each refresh. A thriftier one could cut the upkeep, though not the wait. With the table a request skips the lookup altogether, so
even its 136 ms is not paid. The table costs about 4 MB at this size (calculated from the record's layout).

**Choice.** The table, with plain fingers kept for newcomers, for rings beyond the cap, and as the path that needs no table.

## Spreading changes

Gossip was not built: it delivers each change to each node several times, and a change every 2 s would then use up the budget.
A tree of ID prefixes delivers it once. It divides ID space and not a list of nodes, so tables needn't agree for it to cover everyone.

| entry into each sixteenth of the ring | 5% of 20,000 crash, 80 ms round trips: 99% of tables right | all |
| --- | --- | --- |
| A random node, and a fixed one that batches once a storm is noticed (removed in c932cda) | 3.4 s | 8.8 s |
| **Always one head, which moves as the table changes** | 2.4 s | 2.5 s |

The second row also has four witnesses for three, and six tries for five. The first was meant to spare 16 nodes the head's work in
calm times. But a mass crash is over in 750 ms, before most nodes have noticed a storm: with 300 of 6,000 dying, each node sent
about 85 messages. The price of a standing head is about 3.5 kB/s on the busiest node under steady churn.
Heads were later fixed by position, because [moving ones defeated batching](../bugs/collapse-at-scale.md#what-was-tried-in-order) when tables differed.

## Mending

Digests find the shards that differ, but not who is right. Sending deaths along would let the small side of a healed cut erase the
large side, and taking the union would bring the dead back. So a node asks the entry in question itself.

**What failed.**

- Pulling alone mended slowly when most tables lacked a node, since two such tables agree. After one cut a table still lacked a node
  30 s on. Now a peer that is shown records it lacks pulls back, and a node that two partners in a row lack announces itself.
- A node with no table handed its news to its successor, which might have none either and hand it on, for ever. The campaign hung on
  about 5% of seeds. News is now handed over once.
- With capped tables most random sources don't hold a given shard. Their refusals were taken to mean that no table was whole, and
  empty shards were believed. A refusal now says which kind it is.
