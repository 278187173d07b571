# Seeds that fail in 0.4.0

At bc14da8, seeds 8010000 to 8050000 made 32.7 million requests under 797,000 faults, with 7,925 recoveries. None gave a wrong answer or lost a write. A seed now takes 0.27 s of a busy core, so 200,000 need half an hour on 32.

Two failed, both at R = 7. Neither is traced. They replay only on that commit's protocol.

| seed | failure |
| --- | --- |
| 8014928 | Promise 9: a get was refused with no fault under way. |
| 8024694 | Promise 8: a range was not on a rightful holder in time, with copies capped at 4 KB/s. |
