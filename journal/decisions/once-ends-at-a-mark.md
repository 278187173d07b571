# `follow --once` ends at a mark

A busy ring never gives an empty reply, so `follow --once` and `revert` ended once 5 s had brought only changes whose `time` was after
the command's start. That compares the ring's clock with the client's. With the client a minute slow and a reader that took 7 s, `--once`
exited 0 with 22 of 60 changes, on an idle ring of three processes.

| option | verdict |
| --- | --- |
| Take the start from the ring's clock | A range that is paced, or queued behind others, could still give nothing for 5 s. |
| End once the cursor has passed one that was taken for "now" | Exact up to 128 ranges. Above that, the mark is rounded down, so some ranges would pass it early. |
| Both the 5 s and the mark | Chosen at first. The mark is only fetched once the 5 s are up, so a quiet ring pays nothing. |

The same run then gave 60 of 60. Above 128 ranges, a slow clock could still cost what the mark's rounding hid, up to about 30 s of changes.
With a clock that was an hour ahead, `--once` was still going on a busy ring after 90 s.

## The node keeps the mark

Only the node knows a follower's exact place. It now keeps the spans in which the follower has yet to be given a poll that was sent after its last request
without `continues`, and says `caught_up` once none is left but those that lag. The client's clock, its 5 s and its second cursor went, about 50 lines.
Replies go round the ring in ID order, so no busy span keeps another owed. A change of node moves the mark later, which costs time only.
A follower that is set aside keeps its mark, or a slow reader of a busy ring would never end.

## A set's missed edit

`revert` puts back the last archived state when `revision` shows a gap. A put has already replaced what the gap hid. An edit of a set or a
counter has not, so there `revert` dropped another writer's work. It now leaves a key that has a gap and holds a set or an integer, names it and exits 4.
That also leaves every such key that a vandal edits twice in one lap. Telling the two apart takes the writer of the missed states, which a trail has no room for.
To know the kind, `revert` now reads the values of the changes that are newer than the archive.
