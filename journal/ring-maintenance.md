# Keeping the ring

**Problem.** Zave's corrected Chord assumes that only dead nodes time out, that the ring starts large enough, and that a list of
fixed length always has a live entry. A volunteer ring breaks all three: it starts from one node, it has cuts and slow machines, and
one host may run 100 neighbours. Upkeep had to stay near 500 B/s a node, with a crash known in about 2 s.

All figures here are simulated, with the stories in `crates/core/src/overlay/tests/` or with `ringkeep-sim`.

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
