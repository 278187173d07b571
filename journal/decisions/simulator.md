# The simulator

All figures here are simulated, apart from run times. Those were taken on a 32-core EPYC virtual machine that was busy
with other work.

## The problem

The protocol has no proof, and its model left out timing, routing, placement, digests and storage. Something had to run
the real code through faults, cheaply enough for 100,000 runs, and give verdicts that can be believed both ways.

This is the first release's simulator. [What the seeds missed](../figures/what-the-seeds-missed.md) has what changed since, and why.

## Staying inside the promises

A simulator that breaks the stated limits reports noise. The obvious guard reads every node's rosters and allows a loss
if each keeps a majority. That is unsound: a sealed roster that is not yet installed shows in no status. The guard
counts *hosts* instead. No roster has two seats on one host, so a bound on harmed hosts bounds every roster, seen or not.
The price is that two old disks in unrelated rosters are never tried at once.

Whether a range is rightly stuck can't be told beforehand either, since rosters shrink under cuts and a restart changes
what a quorum is. So it is judged afterwards, from the newest roster that any survivor holds and the truth about who was
destroyed. About 4% of seeds end in a recovery, which is how recovery gets tested.

## Speed

| step | CPU for a seed | packets for a seed |
| --- | --- | --- |
| first version | 380 ms | 47,000 |
| smaller rings, a cap on open requests, inlining across codegen units, and two message storms fixed in the core | 73 ms | 17,000 |

The guess was that the linearizability search would cost most. It never showed in a profile. Clients keep at most six
requests open and five writes in doubt on a key, and the search first tries without the writes that nobody saw. What did
cost was stuck requests: each retries for its whole 10 s, directly and by relay, and a third of all messages were relays.

A large ring is split into up to 96 shards that run side by side for 12.5 ms at a time, the least one-way delay of
`wan.json`. A run of 20,000 nodes at 68,000 requests a second took 176 s for 65 simulated seconds on 12 threads, in 27 GB.

## What it found

Of the first 500 seeds on the first core, 12 failed, none on linearizability. These bugs are now scenarios in
`crates/sim/tests/regressions.rs`. Each scenario was run against a core from before its fix, and failed there.

| bug | how it showed |
| --- | --- |
| A roster short of R tried to grow before replacing its dead member, and growing was never safe | promise 8 |
| A write that changed its serial while a lookup was out never looked its key up again | promise 9, 10 s of silence |
| After a power cut, news circled among nodes that had no peer table yet | 200,000 events in a second, on four nodes |
| A node restarted 4 ms after joining had a range and remembered no peer | promise 7 |
| Successor lists kept their old length when R was raised | promise 8 |
| A lone node's range stopped serving scans | promise 9 |
| A node that had left was ready again until its driver saw the stop | promise 9 |
| Newcomers named their archive only once it was synced, so a founder restored from its first day drew a second one | promise 10 |

At 20,000 nodes, load that began all at once brought down the hottest key's replicas. They got 4,700 to 7,000 reads a
second for 2,400 gets, and their uplinks dropped about three quarters of the replies, which were the only way to learn
that the key was hot. The askers then suspected them, and added 5,000 pings a second. It had not recovered after 18 s.
With the load raised over 20 s there was no sign of it, so `scale` can do both. Since `12df5f3`, the same sudden
start fails no request, with a get p99 of 353 ms.

## Where the simulator itself was wrong

- A request that waited for a paused node was dropped if the node stopped on waking, and the run waited for it for ever.
  Every wait is now bounded.
- A woken node's backlog was counted as a spinning timer.
- The operator gave a copied folder as the common seed, to its own twin or just before it stopped.
- A node that stopped over damage which had just been cleared was said to stop for no reason.
- A full disk that was also stalled was never opened again.
- Zipf 0.99 over the million records that fit in memory made the hottest key far hotter than Tidewell's. Ranks are now
  drawn over 100,000 keys a node, and the tail is folded onto the records that exist.

## Removing clauses

Switches in the core would have been quicker to run, but would put test code in the product. The script edits a copy
instead, and matches tokens so that formatting doesn't matter. Seeds that the intact core fails are left out,
since they would pass for a catch. A mutant that changes every run can still meet an unrelated bug, so a late catch is
weaker evidence than an early one.

Five clauses survived 4,000 seeds, and might have been redundant. None is. Each needs one particular message to be late
while all the others are on time: a promise that outlives its bid, say, with a seal chosen in between. Random delay would
stage that far too seldom, so scripts got a way to hold back chosen messages. Without its clause, each of the five scripts
ends in a wrong answer or a lost write.

Once the mix of faults had changed, five clauses that had been caught after 145 to 3,191 seeds survived 4,000 too, so those catches
were luck. They have scripts now, as do one that took 1,810 seeds and three of the clauses for writes to a dead owner.

## Fresh seeds find little, new faults find more

170,000 seeds that no fix had come from all passed. Holding back one kind of message then found an endless exchange within 200 seeds,
and starving a machine found two slow leaves in 50,000. See [the list of bugs](../bugs/bugs-the-simulator-found.md) and [leaving](leaving.md).
