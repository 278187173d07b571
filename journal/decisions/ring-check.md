# Checking a ring of 20,000

Following successor lists of 8 from one node would take 2,500 round trips in a row: an estimated 6 minutes
at 150 ms. The walk instead starts from every known peer. With no peer table it first looks up one ID for
about every 64 nodes, judging the ring's size from the spacing of its own successors. It keeps 256
questions in flight. A made-up ring of 20,000 with 150 ms round trips and no table takes 15 s of simulated
time (`cargo test -p ringkeep-api twenty_thousand -- --show-output`). Bandwidth is not simulated.

The walk runs in the node, not in the command, because only peers can reach a volunteer's node: client
ports are on loopback.

## Digests under live writes

Replicas are asked at different moments, so a range that takes writes rarely shows one digest everywhere.
The walk asks the replicas that differ again, up to 12 times, and keeps every digest that it saw. Two
replicas are in step if they ever showed the same one, or each did so with a third. A replica that lacks an
old write never matches.

On three real nodes over loopback, this passed twice at 360 writes a second and once, after 1.3 s, at
3,600. One run at 7,200 on an overloaded machine failed, with two ranges unsettled. Comparing digests at an
agreed write would remove the luck, but needs a change to the protocol.

## The ring's summary

An archive can't scrape its volunteers, so `ringkeep ring` has to get everything through one node. It reuses the walk of `check`, with a few more figures in each status.
Summing up a tree would spare that node 20,000 addresses, but needs a protocol of its own, and was not built. The walk took 13 s at 20,000 real nodes; the summary itself was not timed there.

- Owners count who writes to them, so a vandal's node has no say. Each keeps 64 counts by Misra and Gries's method, which never overstates.
- Plain `/metrics` starts no walk. A thousand volunteers who scrape their own nodes would each walk the ring, so it takes `?ring=true`.
- Wrong guess: that the walk would scale as before. Statuses now travel as flows, and a receiver kept only 1,024, so live nodes seemed dead until `f80ce74`.
