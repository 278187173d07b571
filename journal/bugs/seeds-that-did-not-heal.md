# Seeds that did not heal

All figures are simulated. Seed numbers are left out, since a seed's story changes with the code.

## The problem

Eleven seeds left the second release unhealed, and three checks had been loosened on the way to it. A seed replays only on the code that it
failed on, so each was diagnosed there.

| cause | mend |
| --- | --- |
| An owner counted a member as blank after its disk was back. It never sealed, while its beats had a quorum, so nobody replaced it. | The flag lasts only while the member says so. |
| A gateway's heartbeats kept a lone member settling. | They no longer put that off. |
| The simulator gave a woken machine's waiting inputs to its next run. | The product was right. The simulator drops them. |
| Ranges moved again at each step while nodes learned their positions. | A range waits until its candidates' positions stand. |
| A node with no peer table took reopened nodes for an outage, and moved nothing for ten minutes. | Better places no longer wait for that. |

The first three mends make eight of the seeds pass on the old code, and each has a scripted story. The last two change so much that their
three seeds tell other stories. Only the stricter audit covers them.

## The audit

It had accepted the product's own interim placement, so a range that never reached its best place passed.

| option | result |
| --- | --- |
| Demand the best holders within 30 s plus the time to copy | 48 of 3,000 seeds fail. Nodes still publish positions after the faults stop, and each changes what is best. |
| **Hold promise 8 to its own words by that deadline. Demand the best holders as long after the last new position, 120 s later at most.** | Chosen. It takes nothing from the product's placement but the positions. |

The clean-up limit is 120 s again, and the clock error 6 s.

## One seed in 100,000

Two of 201,000 seeds failed at `f1f4c4b`, so the rate seemed to be 1 in 100,000. The next 162,000 had five failures, of four more kinds. No one
cause was left to find: there were many, each too rare to show in a campaign of that size. Each row has a story that fails without its mend.

| how it showed | cause | mend |
| --- | --- | --- |
| A range never reached its best place | It waited 170 s for a candidate's reboot. Joins had put that node out of its reach, and out of the owner's capped table, so nothing could say that it was back. | It waits only if its best place would differ with that node. Such a node shows in the successor list when it is back. |
| A recovery lost writes, twice | The owner was wiped just after a seal that only it and the outgoing member had taken. Both survivors were hollow, and the recovery took their word while the witness announced itself each second. | A recovery that finds records missing asks for 2.5 s, and then does without only what nobody has said that it holds. |
| Requests failed 15 s after a crush | Nodes with no table looked a hot key up for each get. Its owner spelled out 18 records for each try, directly and by a relay, and that alone filled 0.5 Mbit/s. | An asker expects its last answer, which the owner need only confirm. |
| A leave cost a range a copy | Each scan starts a round of beats as soon as the last has a quorum, and answers to earlier rounds were dropped. So a far member passed for silent, and being closed too, for broken. | Any answer in time counts. That replaced the same rule for sweeps. |
| No node became ready | Every holder's disk was lost, and only a holder started a ring. | Nodes that hold nothing start one. |

Later campaigns ran on the newest code as it changed, and found these:

| how it showed | cause | mend |
| --- | --- | --- |
| A range never reached its best place | Each step of the wait for a reboot began the range's wait for its turn anew. | It no longer does. |
| A write ended as unknown after a crush | Members took an owner for silent while its answers stood in a queue. With the crush forced, 9 seeds in 16,000 did so. | An owner that has just been heard gets 800 ms. None in 20,000. |
| A gateway never learned a node's address | It alone remembered an earlier run's record, which outranked the present one's. | The present run is told, and rises above it. |
| A live node passed for dead | An earlier run had said farewell with the same incarnation. | A node that still sends 4.5 s after its farewell is alive. |
| A write went to a dead node, and ended as unknown | A table kept an entry that the ring had long contradicted. | A disputed entry is no proof that the owner lives. |
| A write ended as unknown, twice | A choked line was judged slow, and its owner handed over with a long write under way. | Only a line that is late cuts its writes short. |
| Replicas differed, twice | A copy of a member acknowledged a write, so no sweep followed, and the run that stayed lacked it. Only a unit test covers this. | An answer from a run that the roster doesn't name owes a sweep. |
| A leave took over 30 s | A starved leaver had missed the end of its seat. The range had been at rest, so it waited 18 s of its slowed clock for a beat. | No range rests for a closed node, which asks after 8 s. |
| A get was refused just after a cut healed | The node still took itself for cut off, and three busy hubs for proof that the members were out of reach. | Only a hub that took the question counts. |

Two more failures were the judge's. It took a copy that had given way for a member that was long dead. And no operator came to a range whose only
first state was on a disk that had been found to be old, though promise 5 makes it refuse.

| commit | new seeds | failed |
| --- | --- | --- |
| `dad3a6c` | 96,000 | 4 |
| `dfe7279` | 66,000 | 1 |
| `e28260b`, with mends | 34,000 | 0 |
| `91c3ebb` | 46,000 | 0 |
| `f2e44a2` | 30,000 | 1 |
| `3a74964` | 88,000 | 3 |
| `cc5c733` | 116,000 | 3 |
| `2979c20` | 76,000 | 2 |
| `aff69c9` | 68,000 | 0 |
| `26ac280` | 132,000 | 2 |
| `ee23a8c`, and just before | 70,000 | 0 |

That is 16 in 822,000, or about 1 in 50,000 while the core was changing. Several came from changes that were under two hours old.

Wrong guesses:

- The first row was put down to a slow verdict, and so was a range on the wrong owner after `scale --churn rough`. Only the second was one, and it was right.
  That run judged promise 8 with its slow lines still on. It now ends them first.
- Four stories for the first row passed without the mend. An owner forgets a candidate that goes while the best place is steady, so the joins have to come first.

## Near misses

A rate of 1 in 500,000 can't be measured in an afternoon, but a tail can. `--margin` fails the seeds that heal with little to spare. At `dad3a6c`,
17 of 3,000 took over 18 s, 14 of 96,000 over 24 s, and one over 29 s. Twelve of the 17 were only the second look at seeds with wrong clocks.
A slow healing was a chain of fixed waits, each reasonable alone:

| wait | was | now |
| --- | --- | --- |
| A slow verdict outlasts the bad line, and a better place then waits 6 s more | Up to 26 s, the longest with packets that were held for 20 s. About half of all near misses. | The verdict comes from [a trial](../decisions/bad-lines.md). |
| A leaver asks the ranges before it | One after another, 0.3 to 0.5 s each across the internet: up to 8 s, and anew after each late invitation | All at once, or with no table as fast as lookups find their bounds |
| A candidate that didn't answer is passed over | 15 s, whatever it did meanwhile | It is asked every 2 s, and its answer ends that. |
| A beat that says "not settled" arrives after a later one | 4 s, until the next | Members keep the tag of the beat that settled a range. |
| A leaver goes off the ring | 6 s more before a better place, as its position had counted among the candidates' | Closed nodes don't count. |

Left as they are, since each is bounded and safe to wait for:

- A node that was starved loses about 6 s while its clock speeds up again. An open offer of a seat then holds its leave for 10 s more.
- A roster that is 20 s late makes a former member hold a range again, and it takes 4 to 5 s to ask the range's successor.

## What still fails

At `a970794`, one of the 200,000 seeds from 8700000000 fails: 8700157747, a storm of joins at R = 5 with values of up to 40 KB, on lines that are all sound.
Half a second after the last fault, `978463c3` takes a put of 22 KB for a key that it owns, while it passes on several other long values. At 20.3 s it hands the range to `ae67c5f7`, though
that write has had no answer for 3.5 s, and at 22.7 s it reports the outcome as unknown. It looks like the kind of 8609017380, which `f54044b` was meant to mend. We did not trace why it hands over.

`hot-key` failed in one of 72 runs on idle machines. Node 6 had judged its own line slow, and for a quarter of a second it refused its clients' requests for other keys at once: 11 of them, before any node was killed.

A black-box check ran at `a970794`, at a load average of about 76, with one member throttled on the emulated internet. At R = 3, 278 of 1,029 writes to its keys failed over 17 s, and 15 gets.
At R = 7, 180 of 867 writes failed over 12 s.

Two readers left notes on the judge in `absence.rs`, none of which we have acted on:

- It discounts a replaced member that was ever blank, even if it was refilled, and counts disks that were lost long after a handoff. Both matter only if no first state is left.
- A member's old disk from before it was seated still forfeits the span.
- Its record of who was away is cumulative, and any snare marks every node.

One also noted that a write which a member passes on (`replica/strays.rs`) can start a detour, so that a throttled owner sends that member everything twice. That is not measured.
