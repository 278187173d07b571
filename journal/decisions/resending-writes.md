# Sending a write to the next orderer

A write that was in flight when its owner died ended "unknown" unless a [void proof](writes-to-a-dead-owner.md) covered it: 150 to 180 writes a death on a
key that takes 470 a second. A write that a proof did cover was sent again under a second version, and a recovery could bring the first back.
[Trails](one-record-format.md) let the record say whether a write was applied. [The manual](../../docs/internals/resending.md) has the design; this is why.

## Births can't be ticks

The format assumed that a write is born at a tick, and that the floor is a dropped note's tick. But an entry node seldom knows a range's ticks, and they are up to ten
minutes ahead of every clock for twenty minutes after a change of owner. That is every range of a new ring. All but the last were rejected on paper.

| option | why not |
| --- | --- |
| Birth by wall clock, floor in ticks | After a leap, each write to a key with 16 recent notes is refused once. At 5% churn that is about 2% of writes (estimated), so the p99. At a second death they end unknown. |
| Entry nodes cache each range's lead | Among 20,000 nodes, a node seldom writes to one range twice. |
| Trust the deadline, and forget by age | Clocks run at any rate, and a pause hides time. |
| Births on the ring clock | An absent key's floor is the horizon, a tick. It would need a third bound on each span. |
| Date notes by their births | Tags need notes in ticks. |
| **A second floor, of births** | A note stores how far its birth lay below its tick, in eighths of a second, in its flags. That is no byte at first, and two after a leap. |

The trail stores that floor exactly. Stored as a rounded distance, it would have crept up by a step at each write.

The model checker runs `apply` with births that lag by five and ten minutes (`leapt-ticks`).

## An attempt still names one run

The prototype sent one request to any heir. Giving each attempt its own serial and run keeps sessions as they were: a refusal is final, and receipts can't be mixed
between ballots. A write that is sure of no open attempt may then take a new birth, which is how a wrong clock or a recovery costs only a round trip.

A first attempt that left no note could be applied again once trails began. So an attempt with a birth is refused where trails are not kept, and one without is never resent.
That alone ends the second versions.

## A failed condition after a resend

Say that the heir fails a write's condition, and the dead owner O has said nothing. In one world O never got the write. In the other it applied it, to its own disk alone,
before a rival that the heir took first. The heir, the members and the entry node see the same in both. If all but O are then lost, O's disk is the same whether its last state
was chosen or not, so a recovery must keep it, and shows a write whose client got 412.

Either every such write ends unknown, or a lossy recovery may do that. I chose the 412. It is an answer of the history that the recovery loses, as the rival's 200 is,
and a retry with an idempotency key would get it anyway. A 503 has no place in any history, so it is still given only once every attempt has been refused.

**An independent review refuted this as a limit, by reading alone. It was a bug.** The two worlds do look alike, but that forces only a choice, and one side of it breaks no promise: a write may end unknown when its owner dies.
A recovery is outside promises 1 to 3, and "not applied is never applied later" is promise 4. The rival's 200 is a write that is lost, which a recovery may do; this is a refused write that appears. Release 0.3.0 mended just this, for 412 as for 503.
A retry with an idempotency key differs, since its first try ended unknown, and such a write may land.

- **Fix.** The entry node passes on a failed condition only once every other attempt has been refused, or has failed its condition too. Otherwise it answers 504. The price is the conditional writes that were in flight at a death and lost their race.
- **Test.** Cut the owner off with a conditional put on its disk alone, and let a rival win at the heir. Destroy every other member, and recover. If the put's value is there, its client must have had 504. Without the fix it had 412.

One receipt is enough to clear an attempt, since it shows what that owner made of the write. Cheaper answers were looked for, on paper:

| exception | why not |
| --- | --- |
| A write with an idempotency key | A refused write would appear all the same. Its client only has to ask again, and then has had "unknown" first. |
| `If-Match` of a version that the dead owner had already replaced | It is sound, as versions never return. But the heir would have to say under which ballot the version went, and writers that race after a death have all read the last one. |
| `If-None-Match: *` of a key that was there all along | The dead owner may have taken a delete first, on its own disk. |
| The owner stores a write only after a member has | Its own vote would come a round trip late, and those two disks are still a minority. |

## Sixteen notes are not enough

| step | what showed the need |
| --- | --- |
| Members chain notes by their salts | 16 notes last 34 ms at 470 writes a second. A set of IDs would believe one from a state that was never chosen. |
| Accepts carry a swap's old record | The simulator's writes are one quarter swaps, and each that had been applied ended unknown. Leaving it out on a full uplink lost just those of a failover's backlog. |
| An owner asks the members for notes | **Wrong guess:** that the heir is always a member that has listened. An owner that restarts within 200 ms wins its own range back, with no memory. So does a newcomer. |
| It asks again only on progress | Seed 121: an excerpt that found no room moved the salt, and each of six answers set off six questions. |
| Tagged notes get 16 times the room | 32,768 notes were 700 keyed writes a second. Past that, a calm ring refused 42% of fresh keys. |

## The lines filled at 470 writes a second

`scale --hottest die` left out the writes in flight at the blow. With that mended:
`ringkeep-sim scale --nodes 1000 --records 10000 --rate 500 --warm-up 5 --seconds 6 --churn none --hottest BLOW --hottest-puts RATE`.
At 200 a second nothing failed from the start. At 470, writes ended unknown at their deadlines, behind full uplinks. Each row adds to the one before, unless it was taken out.

| change | unknown: die | restart | leave |
| --- | --- | --- | --- |
| As first built | 0, 0 | 415, 19 | 0, 48 |
| Two members send the route, not seven. No relayed copy to an owner that answers. | 0, 8 | 0, 0 | 0, 0 |
| Count the trail in a proposal's gap (taken out) | 613, 762 | 807, 835 | 131, 161 |
| Halve the gap after a full proposal | 0, 0 | 13, 0 | 0, 0 |
| No receipts behind a backlog | 0 in four seeds | 0 in four | 0, 0 |
| Count the trail only while a proposal has room (taken out: the waits were no shorter) | 0, 0 | 0, 0 | 0, 0 |

Together with the guard against reverted owners, which landed later, four runs of `die` and `restart` gave 0, 0, 7 and 0, and the backlog took longer to clear.

**Wrong guess:** that the trail's bytes were the trouble. They were routes: 3.5 MB a second from seven members. And with at most 16 writes to a proposal, a longer gap
capped the key below its load before any fault.

## Real processes

Both ran in a debug build at `opt-level = 2`, on four cores.

| run | result |
| --- | --- |
| `orderers-replaced`: nine nodes on loopback, 200 writes a second to one key; two kills, a pause, a leave and a stop | It passed, so no write ended unknown at a node that was up. |
| `bench failover --nodes 9 --rate 2000`, five kills | No write failed. Writes resumed in 274 ms at the median, and 292 at worst. |
| The same scenario on `wan.json` | **It fails.** Before the changes above, 5,799 of 93,793 requests failed. With them and the last row's, 379 of 27,535 did, and the ring did not settle in 25 s. |

In that last run two members took their lines for slow within 8 s of the restart, and requests waited behind uplinks. Every node is a member of most ranges there, and an entry node too.
I did not trace it further, nor run it on a build without resending. It is a known issue.

## Failover

With 20 of 1,000 owners dead, writes resume in 0.90 to 0.94 s at the median and 1.18 to 1.40 at worst, against 1.10 and 1.74 before. An heir that holds the write saves the void
proof's sweep and the entry node's round trip. Before only two members sent the route, three seeds gave 0.86 to 0.93 and 1.13 to 1.29. The rest is the first timeout, the members' probes and the promises, which were not tuned.

## What went

Void proofs, testimony, the bar, marks, read-backs and withdrawals of attempts. The commit that deleted the owner's side took out 446 lines and added 69.
Resending itself added more than that: the memory of notes and its pull are about 330 lines without their tests, and the entry node's side is as long as before.

Two things nearly broke a ring that mixes with 0.3.0. A beat that kept its clock in the old field would have let members of 0.3.0 testify by beats alone, and so prove applied
writes void. And a member that passed on an accept of 0.3.0 without its mark would have done the same. So the clock has a new field, and accepts keep the old one.
