# A salvaged copy proves its absences

**The problem.** A member misses a delete. The others are then lost, but for one damaged disk. Salvage kept only records, so `recover` took the key from the stale member.
Salvage must void the floor, which is what makes an absence count: under an intact floor, a lost row would pass for a delete. But most damage takes a page or two.

## Options

| option | verdict |
| --- | --- |
| Graves alone | They are records, so they already cover 71 hours, or a minute beside a full disk. They cover nothing in a ring that has no trails yet. A stale member is often older than that. |
| The span's horizon against the stale record's tick | It shows that a grave could have been purged, and not that there was one. A lost row looks the same. |
| Check the salvaged rows against the digests, and believe the floor | Unsafe. A record and its digest are written in one batch, so one bad page of a journal takes both, and a later floor then denies a live key. |
| One row with the floors and the sum of all digests | It costs a write next to nothing, but that same page then voids the proof for the whole disk. |
| Have the store say which stretches of keys may have lost rows | It needs no new format, but any damage to a journal may hide any key. Missing files, merges and a lost manifest would each need an argument. |
| For each bucket, a list of its keys' fingerprints | It would outlast the loss of a neighbour's row. It takes a chore that reads every bucket after each delete and each copy, and the list can be lost as a digest can. |
| **Put the stamp in the digest's own row** | Chosen. The row says: these records were all that I had from here to there, as of this stamp. That stays true whatever happens later, and checks itself. |

## What was built

- `disk/as_of/` keeps, for each stretch, a stamp that its keys are as new as. It follows the floor while the copy is full, and stays when the copy turns hollow or loose. A purge or an older chunk voids it for that bucket.
- A bucket's row names its own end. Otherwise the loss of the next bucket's row, and of that bucket's records, would stretch this one's proof over them.
- The row is written again when a tombstone is swept, and when a copy becomes full, at 256 rows a batch. A folder of an earlier release is dated so at its first start.
- Salvage keeps digests and tombstones, swept ones too, in tables of their own. The first start checks them, and removes them. None of it is a vote.
- The same stamp dates the rows that an earlier release copied with no date. A row that is still undated gives way to any record with a trail, and to no absence but a full member's.
- A plan lists a salvaged node that has only absences, and an older holder that has only graves or nothing.
- If a salvaged copy is of a later recovery than the stale member, that member sets aside what it loses. That recovery may have started empty.

**Cost.** A bucket's row grows by about 45 bytes (calculated), and each write saves one such row. A sweep saves one more for each bucket that had a tombstone. The first start after a salvage reads the records twice. 0.3.0 skips the addition, and drops it when it writes the row.
The core gained about 580 lines, 200 of them tests, and lost 80.

## How it was checked

`disk/salvage_model.rs` runs the real disk and merge rule through every history of four steps: writes that the member takes or misses, sweeps, cuts, a purge and a late chunk. It then salvages every mix of every version of each row, lost ones too,
459,000 disks in all, beside a full member that stopped at any moment. No recovery undoes what that member has, and with all rows whole none lacks a write that the disk saw. It fails without each of three clauses.

On real processes, a ring of three with no trails took 10,000 keys, and 2,000 were deleted while one member was off. The second was destroyed, and the third damaged. One run each, in which no live key was lost or wrong:

| the damage | deleted keys that came back |
| --- | --- |
| A page of the largest table, under 0.3.0 | 2,000 |
| The same, now | 32 |
| The same, deleted under 0.3.0, and damaged after one start of this release | 12 |
| The manifest | 0 |

**Wrong guess.** That the old test of the limit had left no trace. It removed the key's own rows, and the key now stayed deleted, by its bucket's digest. It now loses the digests too.

## What was overclaimed, and is now told

That version called every broken bucket a limit. An independent test showed two common cases in which the disks do tell: one flipped byte in a live record brought back 72 of 1,000 deleted keys.

**The damage is confined to tables.** They are sorted, so the rows on either side of a bad page bound the keys that it held, and a sound header names the one key of a bad value (`store/doubts.rs`).
It had seemed that salvage would have to prove that no journal lacks anything. It need not: a floor is true of *any* state that the disk once had. So salvage takes the last batch of an unbroken line, and doubts each key
that a later row, an unlisted file or a gap in a table may have changed. A sound newer row lifts the doubt. Everything else goes by the floors of that batch, 0.3.0's too, which also dates its undated rows.

**Another copy has the lost rows.** An unmatched digest is now kept, and sent as what it lacks. The merge first lists every copy's keys in that bucket, and looks for the changes that add up to it (`rules/recovery/shortfall.rs`).

| search | verdict |
| --- | --- |
| A look-up for one row | A page holds about 20. |
| **Meet in the middle, smallest subsets first, from none and from all** | Chosen. With 2^18 sums a half, it covers any page of up to 36 keys. The first proof keeps the candidates to that page. |
| Lattice reduction | It should reach further. It is far more code, for a case that also needs the graves gone and every other copy lost. Not built. |

**What failed.** The searches first ran as each bucket's last listing came. With a whole table missing, a hundred hopeless buckets kept the agent silent past its lease, and `recover` began again for ever (dev build, 4 runs of 4).
Long searches now take turns with the node's other work, the count of missing records rules most out, and they stop after 96 failures in a row.

Listings had 64 bits of each record's hash. Against 2^37 tries that is too few, so they now have all 128.

The model of the disk now fills digests too, and has a second run of three steps in which salvage knows what is unharmed as of any batch: 491,000 more disks. It fails without each of three new clauses.
The store's own test harms files at random, stale manifests too, and checks that all unharmed keys agree with one batch. Reading for it showed that salvage ordered two runs of one age by their random names. It now follows the manifest.

On real processes, as above, 2,000 of 10,000 keys were deleted under 0.3.0, and the largest table was damaged in three places. One run each, and no live key was lost:

| deleted keys that came back | before | now |
| --- | --- | --- |
| Three pages, after one start of this release | 58 | 0 |
| Three bytes, likewise | 43 | 0 |
| Three pages, of a folder as 0.3.0 left it | 2,000 | 0 |
| Three bytes, likewise | not run | 2 |

The last two have no digest to fill, so a deleted key between a bad row's neighbours comes back. The core gained about 480 lines, and lost 40.

## What can't be known

A deletion is lost only if its grave and tombstone are, and the damage could have held a row of that key. Then:

- **The digest is lost.** In one world the key was deleted. In another it was live, and its row was on a lost page too. The disks are the same.
- **The digest is whole, and a record of its bucket is lost that nobody has.** In one world the key was deleted, and the lost row was a new key's. In another it was written again, and the lost row was its own.
- **0.3.0 wrote the digest last,** so it has no stamp. A put whose batch was lost, and a put and a delete, leave the same digest beside the same floor.

Where the two worlds do stand, dropping the key would destroy a live record in the other world, so [the operator is asked](a-recovery-names-its-doubts.md). Any other scheme has the same limit, for whichever row holds its evidence.

*Two values are ordered* if each has a stamp, its source's stamp or a whole dated bucket, or if only one has a trail. What is left is a row that 0.2.0 copied, or that came from 0.3.0, with no date or only its copy's, outside a whole dated bucket.
Swap the order of the two writes, and both disks are the same: even one entry node's writes may overlap, and then land in either order. The recovery guesses, and a seat sets aside the value that it loses.

## A listed copy that goes

A status lists loose records by bucket, and a bucket may reach into the next range. `recover` waited for every copy that it had shown, so it gave up when such a bucket was cut and the copy vanished.
Cutting the index before each status (61269cf) only moved the moment: with cold reads the cut came after the first status, and a dead node's bound is unknown to the holder.

A walk can't tell a silent node from one with no records, but the agent can. So an order now keeps naming each node that was shown, with its run, and the agent goes on only if that run answers. It is then read, whatever it has.
Another run won't do, as it may have another disk. The cut is gone, and a listed node with no records is checked for room like any newcomer.
