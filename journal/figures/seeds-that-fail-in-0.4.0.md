# Seeds that fail in 0.4.0

> Superseded by [Seeds that fail in 0.4.1](seeds-that-fail-in-0.4.1.md).

At bc14da8, seeds 8010000 to 8050000 made 32.7 million requests under 797,000 faults, with 7,925 recoveries. None gave a wrong answer or lost a write. A seed now takes 0.27 s of a busy core, so 200,000 need half an hour on 32.

Two failed, both at R = 7. They replay only on that commit's protocol, which 8eb7120 still has.

| seed | failure |
| --- | --- |
| 8014928 | Promise 9: a get was refused with no fault under way. |
| 8024694 | Promise 8: a range was not on a rightful holder in time, with copies capped at 4 KB/s. |

## 8014928: lookups of one ID kept their own cause alive

After a crush, the get's lookups reached the key's successor for 10 s, and its answers were shed from a full uplink. That node was also the successor of ID zero, and was sent up to 118 lookups a second, nearly all of that ID.
A node with a capped table and no position looks up the ring's first nodes. If it seemed to be among them, it did so at every tick, without waiting for the last answer, and each lookup was retried through relays.
The first node takes no position while its line is full, and the rest wait for it. So the flood outlasted the crush.

Each unanswered lookup now doubles the wait for the next. On 8eb7120 with that change, the peak is 20 a second, as before the crush, and the seed passes. Real tables are capped only above 32,768 nodes, or by `--table-capacity`.

**Wrong guess.** Doubling only the gap between reviews also made the seed pass, by luck: the peak was 152 a second, as these nodes skip reviews.

## 8024694: a wait for a reboot that had already happened

A node shut down cleanly, started again behind a cut, and was destroyed 1.3 s later. The owner heard its farewell and nothing of the new run. It replaced that member with the nearest node in reach, so the range had seven copies.
By reading, it then put off the move to the best place for three minutes, since the node's return would change that place (`with_rebooting_candidates`). The copy cap played no part.
The simulator knows of the second run, and allows no such wait. To that owner it is a reboot that takes long, which promise 8 allows. It has the cause of `a_member_that_dies_just_after_its_reboot`, and nothing was changed.

## 910645: a write ends unknown through a node with a full line

At `c876121c`, this was the one failure of seeds 910000 to 911000, and it replays at `72c1a8df`. It breaks promise 9. Most of the ring is hidden, and the entry node was putting other writes off for want of room.
It sent the write after 6.6 s, was told that its deadline had passed, and had no other answer in time. Why it stayed so full was not traced.

With `RINGKEEP_RESHUFFLE` from 1 to 20, one run fails there and none at `a91052c1`. The seed takes eight nodes for a large ring, so [the rules for upheavals](../bugs/a-cut-swamped-three-hosts.md) may play a part.

## The release's campaign

At 72c1a8df, seeds 9109000 to 9150000 made 35.6 million requests under 826,000 faults, with 8,333 recoveries. It was a release build, so debug assertions were off. No history was wrong, and no write was lost.
49 seeds failed, against 2 of 40,000 above. The judge of idempotency keys has become stricter since, which accounts for 16. The other 33 are a real fall, and only the first row was traced.

| failure | seeds |
| --- | --- |
| Promise 4: a write began after its deadline | 9132002 |
| Promise 7: wrong neighbours | 9114427, 9119589, 9128073 |
| Promise 8: a range was not in its place in time | 9110069, 9121809, 9125660, 9127864, 9128897, 9129351, 9135923, 9136185, 9136680, 9139899, 9142258, 9143306, 9146940 |
| Promise 9: a fresh idempotency key was refused | 9111858, 9112963, 9117982, 9119926, 9122517, 9126825, 9126907, 9130169, 9132721, 9136090, 9137948, 9138966, 9142259, 9142286, 9146708, 9148386 |
| Promise 9: refused as overloaded | 9115964, 9117126, 9117325, 9119032, 9128581, 9135024, 9136678, 9140990, 9145368, 9145888, 9147186 |
| Promise 9: unavailable | 9124678, 9135398, 9148241 |
| Promise 9: unknown outcome | 9122221, 9133432 |

**The refusals as overloaded are probably new.** 9,000 seeds at a91052c1 and 1c333ce3 had none, where this rate gives two or three. The first three came about 20 s after a crush. Reshuffled ten times each,
they failed once at 72c1a8df, and never at those commits. The send budget's gauge and the asking of late members both changed in between.

### 9132002: the only host that knew the time was paused

One of four hosts froze for 19 s. Each of the others was down for part of that, and they met nobody until it woke. They then took its time, as it was the only one that was set, and it sent a write 11 s late.
No write had been saved meanwhile. [The limit](../../docs/promises.md#limits) that two hosts must run through a pause covers this, and the judge doesn't know that.

It could be narrowed, though. All three had wall clocks that agreed on the true time, and before [8455305d](../decisions/first-writes-after-a-restart.md) a restarted member went by its own.
Where only one peer has a time, two wall clocks that agree on a later one could outvote it. That is not built.

## The whole fault suite

At 72c1a8df, once, with seven rings at a time on twelve cores. 112 of its 114 scenarios passed, with 9.9 million requests, and none answered wrongly.
`internet-orderers-replaced` had five writes refused, which is its known issue. `internet-relays-die` had four conditional puts end unknown, each within a second of a relay's death.
A relay also orders ranges, and a condition that fails at its heir is [no longer reported as failed](../bugs/a-recovery-revives-a-void-attempt.md). That cause is inferred from the times. The scenario is unchanged.
