# The change feed, and the archive that is kept of it

Keeping a search index in step took an export of changes, which at two billion records is 11 hours a poll (calculated). A vandal's edit could be undone
only from a backup, which loses the honest edit before it. The target was 8,000 changes a second from 20,000 ranges, with a p99 of 5 s, 8% more upload
for a volunteer, and one core at the gateway.

[The record format](one-record-format.md) had settled the rules: poll each orderer, and close a page at a tick under a synced ceiling. A model of those rules
held for 30,000 runs, and `crates/model` checks that no write lands under a closed tick. I added no rule to either.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who drives the polls | The ranges, each on its own timer, with followers riding along | A stream for each follower, merged once it has caught up | A range that is down leaves two streams unequal for as long as it lasts. Here followers share wherever they are close, range by range. |
| The entry's way to an owner | Its own, in `serve/feed` | `Forwards`, as scans use | That canvasses owners which it hasn't heard for a second, walks all open forwards on each tick, and is to be split over threads. |
| What an empty reply means | All that was acknowledged before the request has been given | Nothing is buffered just now | Every script loops until the reply is empty. It also makes a reply a linearizable read, which the simulator can judge. It costs up to a lap. |
| A reread | Each reply names the spans that it has whole | A begin and an end mark | A follower needs no state between replies, and can change nodes half way. |
| The first cursor | Each orderer is asked | The gateway's clock | A clock that is ahead would skip changes. |
| When to reread after a recovery | `recovered_at` differs | It is higher | A roster that returns from before a recovery has a lower one. |
| `time` | The tick, less its lead over the members' median clock, in the trail | The tick; a second date | Ticks leap ten minutes at a change of owner. The lead takes no bytes while it is zero, and three after a leap. |
| Whether an archive missed a state | A count of changes in the trail | The previous version; guessing from times | One byte against 18. It also tells a key that a vandal created from one that is older than the archive. |
| Room for those two | A trimmed trail leaves out a floor that is its tick | Shorter names | That frees 8 bytes. A key with the longest name whose last write failed its condition still rests at up to 58, over the budget of 50. |
| The archive | JSON Lines, a cursor that counts their bytes, and an index for each full file | SQLite | No C library, `grep` works, and old files can be deleted. |
| `revert`'s writes | The lines of `diff --undo`, given to `import` | Its own batches | That already has conditions, retries and `--dry-run`. |

## What went wrong

- **Polls made a far member look dead.** A page first hurried its claim's round of beats, as a scan's does. With three followers the rounds followed one another
  so fast that a far member never answered the latest, and the range never settled (3 seeds in 400). A page now has its own round, to the nearest quorum only.
- **A third of the polls were sent twice.** An idle gateway has measured only its near neighbours, and a poll also takes the owner's trip to its quorum. The third
  try canvassed all seven members. At 600 nodes a volunteer sent 22% more. With a timeout from each range's last poll, and at least a quarter of a lap, it is under 5%.
- **A reread could go on for ever.** The part that had waited longest was polled first, so the start of a range was not polled until its end had been sent.
  On a full disk the horizon passes it by then. What has been sent is now polled every 5 s.
- **A first cursor took healthy ranges for down.** At 20,000 simulated nodes, a gateway that had just joined began with 210 spans to send whole. A start waited 6 s
  and gave up on every range that had not answered. I did not trace what made the first lap slow. A start now gives up only on ranges that were asked and are silent.
  Otherwise it answers 503, and the next request carries on. At first that request also inherited the queue, and was sent states from before it came (1 seed in 500).
- **A cursor skipped changes under another prefix.** The exact place of a follower that had gone was found by its cursor alone, and had moved on over other keys' changes.
- **My judge asked the impossible.** A follower that takes three changes a request through a new node each time can't catch up where graves live 0 s. At the end of
  a seed with short-lived graves it now keeps to one node. Where they live long, it still roams.

## What stays

- Two things stayed at first, and were mended later: [pages that a node held for a cursor which was used elsewhere](pages-from-before-a-request.md), and
  [a put that could not depend on which deletion it undoes](an-absence-has-a-date.md).
- Each changed record costs its owner a read of its whole bucket, of up to 128 records. At 0.4 changes a second for each range that is nothing. Five nodes that share 8,000
  spend a fifth more CPU. A list of the latest changed IDs in each bucket would spare that, and is not tried.

The core gained about 1,550 lines, and lost none.
