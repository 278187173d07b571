# An absence has a date

`revert` put a deleted key back with `if_absent`. If somebody wrote and deleted the key between the plan and the put, it was absent again, and came back.
A proxy that makes those two writes just before it passes the batch on shows it every time.

| option | verdict |
| --- | --- |
| Read the feed afterwards, and delete again | The key is back meanwhile, and for good if `revert` is killed. |
| Compare the grave's version | A second delete gives the grave a new version and is no change, so the feed never tells of it. |
| Compare its revision, or its time | Neither is left once the grave has gone, and revisions then start again. |
| `if_absent_since`: no change above a tick | Chosen. A grave has its tick, and the horizon stands in for one that has gone. |

`revert` sends the higher of the deletion's tick and its last cursor's. The cursor's alone may be rounded to below the deletion. The deletion's alone
is under the horizon after three days. Where the horizon passes both during a run, as beside a full disk, the put fails and the key is named.

A span that was sent whole without the vandal's grave may hide such a pair of writes too. `revert` now leaves that key and names it.

The condition is new on the wire. It needs trails, so it is never sent to a node of 0.3.0. The core gained about 20 lines.
