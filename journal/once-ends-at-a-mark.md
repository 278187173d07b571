# `follow --once` ends at a mark

A busy ring never gives an empty reply, so `follow --once` and `revert` ended once 5 s had brought only changes whose `time` was after
the command's start. That compares the ring's clock with the client's. With the client a minute slow and a reader that took 7 s, `--once`
exited 0 with 22 of 60 changes, on an idle ring of three processes.

| option | verdict |
| --- | --- |
| Take the start from the ring's clock | A range that is paced, or queued behind others, could still give nothing for 5 s. |
| End once the cursor has passed one that was taken for "now" | Exact up to 128 ranges. Above that, the mark is rounded down, so some ranges would pass it early. |
| Both the 5 s and the mark | Chosen. The mark is only fetched once the 5 s are up, so a quiet ring pays nothing. |

The same run now gives 60 of 60. Above 128 ranges, a slow clock can still cost what the mark's rounding hides, up to about 30 s of changes.
A clock that is ahead keeps `--once` going on a busy ring for as long as it is ahead. Neither has been run. A mark that the node keeps would end both.

## A set's missed edit

`revert` puts back the last archived state when `revision` shows a gap. A put has already replaced what the gap hid. An edit of a set or a
counter has not, so there `revert` drops another writer's work, names the key and exits 4. Leaving such keys alone would also leave every key that a
vandal edits twice in one lap. Telling the two apart takes the writer of the missed states, which the feed lacks. It stays a known issue.
