# Gets in one round trip, writes in one and a half

## The problem

With the peer table a request goes straight to a key's members. What remains is whom to ask, and who answers. At
20,000 nodes nearly every member is a stranger, whose distance the entry node doesn't know.

All figures are simulated: `ringkeep-sim scale --nodes 2000 --seconds 20 --warm-up 8`, on `wan.json` with `catalog`
and `steady` churn, one seed, about 120,000 gets and 16,000 writes.

## Whom a get asks

| design | get p50 | p99 | over 1 s or failed | bytes a second, median node | addresses met |
| --- | --- | --- | --- | --- | --- |
| A majority, and the rest on a timeout (`4ff345c`) | 227 ms | 697 ms | 0.043% | 13,700 | 490 |
| All seven | 133 ms | 296 ms | 0 | 20,700 | 710 |

Asking four means waiting for the slowest of four, and one lost packet in eight (4% of gets) costs a timeout. Asking
seven waits for the fourth fastest, and hides three losses. It costs 7 KB/s. Despite that commit's title, its four are
picked by the key's hash and not by distance. A node remembers round trips to 2,000 peers at most, a tenth of the ring,
so sorting by them would seldom have helped; we did not measure that.

On one network the trade reverses: a timeout is 25 ms and the processor is the limit. There a get asks a majority,
itself first. Positions have since made it possible to [ask fewer](whom-a-get-asks.md).

## Who acknowledges a write

| design | write p50 | p99 | bytes a second, median node |
| --- | --- | --- | --- |
| Through the owner (`2ad45c9`) | 264 ms | 552 ms | 21,500 |
| Members tell the entry node too | 196 ms | 374 ms | 20,700 |

Receipts save half a round trip. They also make fewer requests time out and be resent, which pays for their bytes.
They are left out on one network.

## Gets while an owner is replaced

Gets need no owner, yet the longest took over a second when one died. The new owner's sweep restamps every key, and so does the
new roster that follows. With six members left, a get that found three on each side of either had no quorum. It waited out a
timeout on the dead member, perhaps met the next change, and then went to the owner.

Two changes, which only add reports made after the get began, and so leave its proof alone:

- A member that is sealed, or has promised a ballot that has yet to sweep it, keeps the read for a second and answers again when that changes.
- The entry node asks a member again at once when another's report shows that it is behind.

`ringkeep-sim scale --nodes 1000 --seconds 15 --warm-up 8 --kill 20 --churn none`, seeds 0 to 2, about 2,800 gets each of quiet keys in the dead
owners' ranges:

| | p99 | longest | over 1 s |
| --- | --- | --- | --- |
| Before (`90deafe`) | 506, 461, 475 ms | 1,405, 933, 1,362 ms | 5, 0, 5 |
| After | 317, 314, 318 ms | 475, 529, 542 ms | 0, 0, 0 |

The two were not measured apart. What remains is the seal's own round trip.

## Wrong guesses

**That telling "one network" from "the internet" was trivial.** It went wrong twice.

- A get timed replies from its latest message, so asking one more member made the others look 1 ms away. They then
  passed for near, and writes to them were probed first. After 5% of nodes died, write p99 stayed at 210 ms instead of
  130 (simulated, flat 80 ms). Each member is now timed from when it was first asked.
- The shortest round trip ever seen was never forgotten. A ring that formed on a fast network and then had 20 ms added
  stayed in its one-network mode, combined nothing, and collapsed under a hot key. The minimum now covers under a second.

**That a write could use a round trip's timeout.** Where round trips hardly vary, that is shorter than the write's one and
a half, so every write was sent twice and canvassed its members. A write now gets two mean round trips.

**That giving up early on a silent owner helps the client.** It only turned half-second stalls into "outcome unknown".
An owner that was merely slow will say what became of the write, so the entry node waits until the ring calls it dead,
or for 3 s, and for [the next owner's word](writes-to-a-dead-owner.md).
