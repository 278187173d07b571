# A run is first compared by hash

## The problem

[One disk's word is not enough](one-disks-word-is-not-enough.md) left two edits of a stopped node's disk unseen.

- Digests are sums. An editor can change a record and its bucket's sum, and take the difference from another bucket. The range's digest then matches, and the node is seated, orders the range and is copied from until it happens to read the other bucket.
  With about 128 altered records the true sums can be made to cancel too, by the generalized birthday method, and then nothing ever shows it.
- Nothing covered a trail's notes, as members drop them at different times, nor the saved notes of busy keys, nor a swap's saved old record. Without its note, a write that was sent again was applied twice.

## The options

| option | why not, or what was kept |
| --- | --- |
| A multiset hash that can't be steered, on a curve or in a large group | By estimate 10 to 20 µs on each write at each member. And stored sums of buckets still cancel, whatever the group. |
| A hash over the buckets' sums | Members cut their buckets differently, and a bucket's own sum can still be steered. |
| Every record's name in memory, under a salt that the asker draws | 16 bytes more a record. The restarted node must read every row first anyway, and the notes stay uncovered. |
| A hash of the notes that outlasts them | 16 bytes more on each resting trail, which has 50 at most. |
| **A plain SHA-256 over the rows as they are read, once for each run and span** | Chosen. It needs no salt, no memory and nothing on a write, and what it reads includes the notes. |

So there is one rule: a digest that matches counts only where this run has matched a hash. The sums stay for what they do well, which is to say cheaply that copies differ, and where.
It replaces no message. A member answers a digest that it can't yet trust with `Unhashed`, and the orderer goes over that span in parts of one sketch. An orderer that knows a member to have restarted hashes short spans at once, so a small range takes no extra round trip. I first did that after every pull too, which had sound laggards read whole ranges.
An orderer that has had no sweep itself goes on from digests to sketches, whose digest of the rest is now that hash.

The cost is one reading of a range on both sides after each restart or copy, where the restarted node alone read it before, at 2 MB/s. Routine sweeps, and a sound member's taking over, read nothing more.

## Notes

Exact names differ between a trimmed and an untrimmed copy. Both sides trim what is due before they name records, and a difference that remains is mended like any other, without naming the member.
In a vote such copies could tie for good, since the past that allows a trim advances only under an orderer that has caught up. So a tie goes to the trimmed copy if the trail is old enough to trim, and otherwise leaves that copy out.

Saved notes are in no range's digest, and their rows begin at different writes on each member. They are now loaded apart, and taken in once a fellow has given the same hash for a stretch of them, with the more cautious of the two floors.
To fetch them all again, 256 in a round trip, would have taken about 15 s for the busiest key. Only the orderer saves a swap's old record, so no second could vouch for it. Its sum is in the swap's note instead, for 17 bytes.

## Found on the way

A row whose stamp was raised within the present ballot outranked every sweep, and its member answered that it had been swept. A restarted member now reports such a row if this run was not sent it, and the orderer bids again.

The list of a record's unchosen ancestors is still in no hash, as one state is sent with and without it. It decides something only after an orderer was put back with its memory, which is a second fault.

Those 17 bytes moved the timing of the story with a slow disk in a bare quorum, and four writes were refused. Its orderer took the range for stalled whenever a sync took half as long again as usual, though the member had told of its lag.
So writes were put off over and over, until a seal used up the rest of their time. A write is now overdue only past that lag, up to 4 s.

Two seeds then failed one write each in a healed ring. A lane had guessed the orderer rightly, and needed the route to date the write. But its question named that orderer, and members that agree send no route, so it asked until its deadline.
A write that waits to be dated, and has no route, now names no orderer.
