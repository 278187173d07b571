# Seeds that fail in 0.4.1

Seeds 41,000,000 to 41,024,000 ran with debug assertions: 10,500 on the core of 96663eed, 12,500 at 3a2b9a13, and 1,000 at c8c00172. Each replays only there.
No answer was wrong, and no write late. 27 failed, or one in 900. No campaign has run on a later core.

The judge of the first 10,500 [checked no history](../bugs/a-miss-hid-a-later-breach.md) of 41004804.

| seeds | failure | outcome |
| --- | --- | --- |
| 41001677, 41003589, 41004176 | A range settled late after a disk's stall | [Mended](../bugs/a-past-stall-put-off-repair.md) |
| 41005433 | A seal took 23 s after its owner's address changed | [Mended](../bugs/a-challenge-went-to-an-old-address.md) |
| 41003423, 41005332, 41009631, 41013700, 41013967, 41014024, 41014195, 41015119, 41018915, 41018935, 41020940, 41022424 | A request failed after a crush, with hidden nodes | Open. Put with [the crush behind relays](../bugs/a-crush-behind-relays.md) by their plans, and not traced. |
| 41011413, 41018773 | The same with nobody hidden | Open; not traced |
| 41004804, 41013783, 41022242 | `cannot_tell` for a fresh key after a crush | Open; not traced |
| 41006001 | A hidden newcomer stayed off the ring. Three relays had no room for it, and the fourth was leaving. Hidden leavers kept their places, as the ranges had no quorum. The simulated operator recovers only after promise 7 holds. | Open |
| 41011127 | The same symptom. With a table of six, it asked only three of six open members, and two of those refused it. | Open |
| 41005360 | A leaver that had set records aside was off the ring, and still lingering, at the deadline. | Open |
| 41006650 | A range was at rest on seven nodes, but not on its best. | Open; cause not found |
| 41013911, 41017573 | A range was not in its place. | Open; not traced |

[The eight earlier failures](../bugs/a-crush-behind-relays.md#other-failures-among-12000-seeds) all pass at 96663eed, only because their stories have changed. Four were after a crush, and one a late leave. They were not traced again.

`senders_stay_busy_*` has a mean of 7.56 s at c8c00172, where 8.1 s is allowed.
