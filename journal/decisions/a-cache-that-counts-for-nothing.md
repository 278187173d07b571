# A cache that counts for nothing

**Problem.** A node deleted a range 30 s after it moved away, and most ranges come back. A second crash of one node cost as much as its first. By a model of 20,000 nodes, keeping
former copies for a day takes a month's copying from 36, 30 and 190 GB to 23, 10 and 54, under `steady`, `nightly` and `rough` churn.

**The danger** is a deleted key. Its tombstone goes within seconds and its grave within days, and then only the cache remembers anything of it.

| way | what goes wrong |
| --- | --- |
| Leave the records where they are for a day. It is one constant, and a trial patch measured it. | A recovery reads loose records when no full member is left, and would bring back a day's deletes. |
| The same, with a list of the spans that a recovery must skip | Once the node is seated again, cached and copied records lie mixed until the pull has passed. And salvage loses the list, and takes all of them for last copies. |
| A flag in each row | It rewrites every row too, and digests, listings, sweeps, drafts and salvage would each have to know of it. 0.3.0 would not. |
| Files outside the store | Room comes back at once, with no merge. But it needs a second kind of disk in the node and the simulator, and its own story for a crash. |
| **A table of its own, which only a pull reads** | Chosen. |

A pull already sends fingerprints of what it has, and the source already names the stale ones. So the wire is unchanged, and so is the source. Seen from the
records, a cache is only a way to compress a chunk. Every earlier rule and check about records stands as it was, the 30 s included.

The model (`crates/model/src/cache.rs`, 1.6 million states) was written before the code, and first run with it. Writing it showed one trap: a chunk that answers a pull which offered nothing calls
nothing stale. So an offer is redeemed only under its own tag, and that tag is random, since serials begin anew with each run.

## What it costs

- Each record is written once more on its way out, and once on its way back.
- The cache has no digests, so an unchanged range costs 5 bytes a record: 1% at 530 bytes a record.
- A range of one bucket is swept and not pulled, and makes no use of its cache.
- A total loss can't be recovered from caches. That is as before, when they were deleted.

## Details that were nearly wrong

- **Time.** The wall clock is not yet set when the disk is opened, so a check there that an expiry is not far ahead would have emptied the cache at each start.
- **A second move** into a span must not renew its time. Rows from the first may be of deleted keys.
- **Going back to 0.3.0** would leave the table for ever. So only a folder with trails has one.
- **A redeemed chunk is short on the wire and long on the disk.** Its offered bytes count as waiting for the disk, or 512 of them could be on order at once.

The core gained about 270 lines for this, and 110 for [substitutes](a-vote-at-once-and-the-copy-later.md), which took 35 away.

## A dropped cache kept its room

An independent test filled a substitute's folder past half its cap. The node dropped 65 MB of cache, yet 50 s later its store was no smaller, and it took no ranges for want of room.
The store flushes its journal after a burst, and only a flush finds the garbage that makes a merge due. A burst was measured by the values written and by the fall in the records' bytes, and dropping a cache moves neither.
The simulator's disk has no journal, so it could not show this. Now any removal of a cached or drafted row counts as a burst. To count the cache's bytes instead would take a total that is saved and salvaged, for nothing more.
