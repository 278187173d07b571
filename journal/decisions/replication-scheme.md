# The replication scheme

## The problem

Tidewell, a volunteer archive, wants linearizable answers in one internet round trip, on 20,000 home servers of which one dies every 3.6 s.
Ranges split at every join and merge at every departure, and each move copies about 50 MB over a 10 Mbit/s uplink.

## Options

Waits are paper estimates on `wan.json` at R = 7, with no loss and no queues. Only the last option was built.

| option | get | put | why not |
| --- | --- | --- | --- |
| Plain successor quorums | one round trip | one or two | Majorities of "the next R nodes" need not overlap when two nodes see the ring differently. Scatter's authors measured 3 to 13% stale reads for OpenDHT under churn. No conditional writes. |
| Chain replication | one, at the tail | R + 1 one-way hops | One dead or slow member blocks writes until a master removes it, and there is no master. |
| Raft for each range | two (entry, leader, quorum), or one with a lease | two | A lease trusts clocks. Split and merge become transactions between groups. A dead leader stalls gets too. |
| A Paxos register for each key, with rosters in an interval map | one: p50 131 ms, p99 293 | one and a half: 184, 348 | Chosen. It is our own and has no proof, so the simulator has to earn the trust. |

The starting point was a design with a small model (20 million random runs on two keys). The model left out intervals,
digests, storage and timing. Writing those changed the design in four places.

## Hollow members instead of warming and relaying

The model had three ways to move records: *warm* a newcomer before the seal, *install* with contents, and *relay*
stamped state to a member that missed the install. A newcomer could not vote until it had the records.

But a fresh newcomer is simply a Paxos acceptor that has accepted nothing. The epoch's first state is a constant, fixed
by the seal, so the newcomer can truthfully report "first stamp, contents unknown". It votes at once, and the one
mechanism left, the sweep, fills it. A dead member's seat votes again one round trip after it is replaced, not one copy later.

The price is a rule for plans: the next roster must keep a majority that has the records.

**Wrong guess:** that this rule was enough. Take {A, B, C} to {A, B, D}, with the seal acknowledged by A and C. B hears
of the new roster before the seal, so it turns hollow. A dies. One node is lost, yet no member has the first state. We
tried policies for when a member may turn hollow, and each left a window. The fix was to let C, which was sealed and left
out, answer as a *witness* with no vote.

## A seal belongs to a span, not to each key

In the model a fetch could find some keys sealed and others not, and each then moved as a piece of its own. With real
keys that means rosters for single keys. Instead each slot keeps a *verdict*: the highest ballot that has written there,
and its seal or none. A write under a higher ballot clears the seal for the whole span that its owner found unsealed.

**What that broke:** a member that was sealed into a roster keeps its records as the first state, so one nonce must mean
one set of contents. An owner that finds a seal with one quorum and reads with another can seal different contents
under the same nonce. So it reads only from the quorum that promised. A review then found two more ways in: one of those
members restarting on an old disk between its promise and its reply (replies now count only from the run that
promised), and records salvaged from a damaged store keeping stamps whose promises were lost (each row now names the
store's generation, and a salvaged store gets a new one).

## The first ballot is free

The run that draws up a roster is named in it, and may use the epoch's lowest ballot without gathering promises. A
roster change then holds requests for one round trip, the seal, where the model needed three.

## Stamps that show one version stand together

Sweeps restamp every key, so members that are mid-repair disagree on stamps while agreeing on values. The model's read
rule then needs all seven replies, and fails if one member is dead. Within one ballot a version never comes back, so
equal versions can be treated as one stamp. Absence can come back (put, then delete), so missing keys keep the strict rule.

## What was at first left out: retrying a write at a new owner

A write that reaches an owner just as it dies ends as "unknown". We looked for a safe way to send it again.

- Keeping recent request IDs in each record needs a bound on how long to keep them, which is a clock, and sweeps drop them.
- Having members refuse a cancelled request misses writes that were pipelined on top of it.
- Naming the owner's tenure stops a late first copy, but can't tell "never applied" from "applied and overwritten".

None was both clock-free and small. Instead the entry node avoids sending to an owner that is probably dead: on one
network it asks first, which costs 0.2 ms, and across the internet it relies on the peer table hearing of a death in about 2 s.
[Marks](writes-to-a-dead-owner.md) later finished most of the writes that still get there.
