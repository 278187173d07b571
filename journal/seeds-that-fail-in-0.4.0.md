# Seeds that fail in 0.4.0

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

With `RINGKEEP_RESHUFFLE` from 1 to 20, one run fails there and none at `a91052c1`. The seed takes eight nodes for a large ring, so [the rules for upheavals](a-cut-swamped-three-hosts.md) may play a part.
