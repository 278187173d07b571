# Keeping the ring

**Problem.** Zave's corrected Chord assumes that only dead nodes time out, that the ring starts large enough, and that a list of
fixed length always has a live entry. A volunteer ring breaks all three: it starts from one node, it has cuts and slow machines, and
one host may run 100 neighbours. Upkeep had to stay near 500 B/s a node, with a crash known in about 2 s.

All figures here are simulated, with the stories in `crates/core/src/ring/tests/` or with `ringkeep-sim`.

## Successor lists

| option | verdict |
| --- | --- |
| A plain list, long enough to span R + 2 hosts | Not built. Behind a row of 100 it is about 10 kB (an estimate), pushed back through the row at every change. |
| A set merged from gossip, with tombstones | Not built. A stale entry lives until its tombstone reaches every copy. |
| **8 nodes, then one for each new host** | About a dozen entries whatever the rows, and it can still be made from the successor's list alone. |

The last keeps Zave's property that a list is always a copy of the next one, so stale entries clean themselves.

## Deaths

A verdict needs this node's silence and a witness's. Only an answer counts as life. Counting any packet would keep a node that can
send but not hear on the ring for ever.

At first one agreeing witness was enough. Then 10 of 100 nodes were cut off for 2 s, witnessed for each other, and declared whole
successor lists dead, whose nodes all had to refute. Now half of the first four witnesses must agree, or the verdict waits 2.5 s.

## What failed

- **Lookups doubled at every hop.** A message on a detour arrives twice, and each copy was forwarded. With 300 nodes joining at once,
  lookups in flight went from 576 to 38,885 in 0.8 s. Nodes now remember the queries that they have passed on.
- **Detours kept each other alive.** A relayed message set a detour back, whose reply renewed the first. A reply's detour is now short
  when the direct path works.
- **A list with a hole never healed.** A node left a dead entry out of its copy, the entry came back, and the successor's version
  number said that nothing had changed. A copy with gaps is now fetched again at each heartbeat.
- **Newcomers took their seed for their successor** because it answered first, and walked back from there. At 60 joins a second into
  3,000 nodes, the seed sent 651 kB/s and its neighbours about 200. Only a lookup gives a first successor now.
- **Two restarted neighbours waited for each other.** The first needed a lookup to join, and the second wouldn't answer without a
  predecessor. A lookup for a place now always gets some successor. The campaign found this in 4 of 2,000 seeds.
- **A dead node's last packets counted as signs of life,** which added 4 s to its verdict. With 5% of 20,000 nodes crashing on
  `wan.json`, all tables were right after 6.1 s before the fix and 3.7 s after.

**Wrong guess.** A lone restarted node looked harmless. But its predecessor copies its empty list, and the short list runs backward
round the ring. A lone node now finds its place before it answers a neighbour that knows a larger ring.

## Two runs with one incarnation

Two of 240,000 seeds failed with no fault under way: one lost a request, and one left a range off a rightful holder. In both, peers held
two records of one node, from different runs, with one incarnation. Only a higher incarnation displaced a record, and the live run
heard of its rival only if it spoke to a holder of the other record, who was busy sending to the dead run's address. Now whoever sees
both records tells both addresses. With only that change both seeds pass.

It got past the earlier checks because it needs two runs that reach the very same incarnation without hearing of
each other. The ring's own tests restarted nodes only at incarnation 0.

## The return of a region

With 26% of 4,000 nodes cut off for 30 s, each side dropped the other whole. After the cut, the median table outside still lacked 285 of
1,043 nodes at 9 s, and 14 at 39 s. A node was announced only if its own predecessor's table lacked it, and 26% of the returning nodes
have a returning predecessor. Now a node vouches for its next eight. At 2,500 nodes the median table lacks 28 of 654 at 6 s, and none at
15 s. The slowest 1% still lack 22 at 27 s.

Real processes, short of processor time, then stayed at 97% for a minute after a cut. The simulator shows the same:

```sh
ringkeep-sim scale --nodes 3200 --hosts 32 --cores 2 --records 3200 --rate 100 --churn none --warm-up 1 \
    --cut-region eu-west --cut-for 25 --seconds 50 --progress
```

| one run of each | until tables are whole |
| --- | --- |
| Before | 69 s |
| Late records count, announcements rest, and a growing table drops nothing | 61 s |
| Also no ping of each returned node by every table | 51 s |
| Also a table that lacks most successors is filled from them | 47 s |
| Also one that is too small for how close the successors lie (dropped) | 47 s |

The hosts are still over 90% busy for about 35 s. The first 20 s go to broadcasts and their acknowledgements, and tables shrink at first,
probably by false deaths. A short record for a node that has only come back [came next](cheap-absence.md).

## Splitting the overlay

One object had 143 methods in 14 files, and most called each other: a record could change the successor list, which entered the ring,
which broadcast. Passing each part the others would have kept the circle. Instead the lower parts raise signals, which are followed
before the call returns. What must happen at once stayed together: the lists and the heartbeat in `chord`, and records, lists and table
in `view`. The split brought one fault, a timer that began at zero and so made every new node think that it had been paused.

## The overlay alone, at 720acaf

The overlay alone, on an in-memory network with 0.5% loss and no bandwidth limit. Bytes include 75 for each datagram's headers and
envelope. Round trips are those of `crates/load/data/wan.json` unless a column says otherwise. To repeat them, in about ten minutes of processor time:

```sh
cargo test --release -p ringkeep-core --lib figures -- --ignored --nocapture
```

| nodes | by fingers: hops | p50, p99 | by the table: hops | p50, p99 |
| --- | --- | --- | --- | --- |
| 100 | 2.8 | 254, 598 ms | 1.0 | 131, 329 ms |
| 1,000 | 4.5 | 386, 851 ms | 1.0 | 137, 328 ms |
| 20,000 | 6.6 | 532, 1,107 ms | 1.0 | 136, 361 ms |

Upkeep sent by each node while 5% of nodes an hour die and as many join:

| nodes | mean | busiest node, over 90 s | datagrams a second | timers a second |
| --- | --- | --- | --- | --- |
| 100 | 394 B/s | 541 B/s | 3.7 | 1.7 |
| 1,000 | 393 B/s | 615 B/s | 3.7 | 1.7 |
| 20,000 | 574 B/s | 3,642 B/s | 5.1 | 2.0 |
| 20,000, with no table | 369 B/s | 920 B/s | 3.6 | 1.8 |

Time until all 20,000 tables are right, from one run of each:

| event | 80 ms round trips | `wan.json` |
| --- | --- | --- |
| A departure | 0.5 s | 1.1 s |
| A crash | 2.1 s | 2.2 s |
| 5% of nodes crash at once | 2.8 s | 3.7 s |
| A join: 99% of tables; the newcomer's own | 0.7 s; 5.9 s | 0.7 s; 8.4 s |

With 60 joins a second through one seed into about 20,000 nodes, a node sends 10 kB/s in 22 datagrams on average, and the busiest
215 kB/s. No node is wrongly called dead. 99% of tables are right 8 s after the last join, and all after 17 s.

When 500 of 5,000 nodes are cut off for two minutes, at 80 ms round trips, all tables are right 28 s after the cut ends.
