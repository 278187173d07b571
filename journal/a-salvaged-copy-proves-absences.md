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

- `disk/as_of.rs` keeps, for each stretch, a stamp that its keys are as new as. It follows the floor while the copy is full, and stays when the copy turns hollow or loose. A purge or an older chunk voids it for that bucket.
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

## What can't be known

*A deletion is kept* if its grave, its tombstone, or its bucket's digest with all of that bucket's records can be read. A bucket has at most 128 records. Otherwise:

- **The digest is lost.** In one world the key was deleted. In another it was live, and its row was on a lost page too. The disks are the same.
- **The digest is whole, and a record of its bucket is lost.** In one world the key was deleted, and the lost row was a new key's. In another it was written again, and the lost row was its own. Each disk has a digest with one record too many, of a version that nobody has.
  So nothing can be promised for that bucket. Where the stale member happens to have every lost row unchanged, as in the runs above, a search for the subset of its keys that fills the digest would tell. That is subset sum, and was not built.
- **0.3.0 wrote the digest last,** so it has no stamp. A put whose batch was lost, and a put and a delete, leave the same digest beside the same floor. Its tombstones still count, until a flush drops them.

**Part of this was overclaimed,** as an independent test found. Each pair of worlds needs a lost row that could be the key's own, and that nobody else has. Two common cases have none, so they are [bugs](../docs/known-issues.md), and no limits:

| the damage | what would tell | why it is not built |
| --- | --- | --- |
| It took rows that another copy has unchanged. One flipped byte in a live record brought back 72 of 1,000 deleted keys, on real processes. With only the manifest damaged, none came back. | The merge could fill the digest from the other copies. For one lost row that is a look-up. | A digest that misses rows would have to be kept and sent. Many lost rows make it subset sum. |
| It is confined to tables, as most is. They are sorted, so the rows on either side of a bad page bound the keys that it held, be they records or digests. | Every other key's state is whole, and as new as the floor, under 0.3.0's digests too. That would date the undated rows as well. | Salvage would have to prove that no journal or file lacks anything. A mistake there destroys live records. |

Where the two worlds do stand, dropping the key would destroy a live record in the other world, so it is kept. Any other scheme has the same limit, for whichever row holds its evidence.

*Two values are ordered* if each has a stamp, its source's stamp or a whole dated bucket, or if only one has a trail. What is left is a row that 0.2.0 copied, or that came from 0.3.0, with no date or only its copy's, outside a whole dated bucket.
Swap the order of the two writes, and both disks are the same: even one entry node's writes may overlap, and then land in either order. The recovery guesses, and a seat sets aside the value that it loses.

## A listed copy that goes

A status lists loose records by bucket, and a bucket may reach into the next range. `recover` waited for every copy that it had shown, so it gave up when such a bucket was cut and the copy vanished.
Cutting the index before each status (61269cf) only moved the moment: with cold reads the cut came after the first status, and a dead node's bound is unknown to the holder.

A walk can't tell a silent node from one with no records, but the agent can. So an order now keeps naming each node that was shown, with its run, and the agent goes on only if that run answers. It is then read, whatever it has.
Another run won't do, as it may have another disk. The cut is gone, and a listed node with no records is checked for room like any newcomer.
