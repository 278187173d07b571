# Full disks, and sectors that a power cut leaves unreadable

## The problem

Three members with 1 GB disks and the default cap of 20 GB took puts until the disks were full. Then each failed its next write, dropped its
protocol state and refused to open a store with under 4 MiB free. No get or delete worked, and a fourth node with room could not help.

There were three causes. Only the cap could make a node spent; low free space merely closed it, and a closed node that nobody can replace goes on
taking puts. The folder was measured after each 256th of the cap, which is 78 MB by default and more than the whole margin of such a disk. And no
threshold helps when another program takes the room, since a delete is a write too, and so is an election.

## Options

| option | why not, or what it gives |
| --- | --- |
| Thresholds on free space, less the room to flush and merge | Mends disks that the ring fills. Nothing for disks that others fill. Kept. |
| A read-only mode on a full disk | Gets need a quorum that can still vote after a restart, and deletes need writes. Not built. |
| A ballast file that is deleted on the first `ENOSPC` | The program that filled the disk takes it within a second. Not built. |
| A ballast that is given back 256 KiB at a time, by the write that failed, and takes back what the store frees | Built. It passed `disks-filled-by-others`, and then failed a harder trial; see below. |
| The same, giving back only what the write needs, and with old files written over instead of freed | Kept. |
| Spare files made in advance for every journal, table, manifest and `state.json` | The only one that also survives root's use of ext4's reserved blocks, as it never allocates. Not built; this is the known gap. |
| An unnamed ballast (`O_TMPFILE`) | Keeps the folder tidy, but is lost at a restart, when it is needed most. |

The harder trial has three members with 300,000 small records, and a neighbour that takes every free block ten times a second. Then come 8,000 single deletes, a kill and a restart,
and 272,000 deletes in bulk. I had guessed that taking freed room back at once would leave the neighbour only crumbs. But each merge step frees 8 MB, and each 4 KiB manifest was given 256. A
reserve of 46 MB was gone after about 2,500 single deletes, on ext4 and on tmpfs, and the ring stopped. With old files reused, 25 to 39 MB was left after all 8,000, on ext4, XFS and tmpfs. The two
changes were not measured apart. The bulk deletes still emptied one or two reserves in each run, as tombstones outran the merges. The 32 MiB for writes in flight had been held only
during a burst; held always, the whole trial passed on all three, once each, with 19 MiB left at the lowest seen. Deletes are not held back by the reserve's level, so that margin is no proof.
Reuse needs no change of format: a table's length is in the manifest, and a file's salt keeps old bytes from passing for its rows.

The reserve follows the store's size, because a fixed 64 MiB would cost a host of 500 small nodes 32 GB. It counts a journal's rows and not its
length, which under single writes is mostly padding. It grows only into room that leaves half a margin, or the first start of this version on a nearly
full disk would fill it; but it may take back what it once held.

A reserve of 4 MiB is a thousand single deletes, at a page each. So a store that is short of room flushes at 1 MiB, and merges at a 64th of garbage where it
would wait for a quarter. That rewrites up to 64 bytes for each byte freed, and only while the node is closed for lack of room.

A node whose disk fills at once goes from open to spent, and its owners refused a put in the moment before they had unseated it: 1 of 72,471 requests in
`disk-full`. A put now waits, unless the ring has too few other hosts.

## Counting on XFS

XFS lends blocks past the end of a growing file until it is closed, and tables stay open. A finished table is now truncated to its own length, which returns
them. The journal and the table under way are counted by length, since XFS takes the loan back when room is short.

## Copies that don't fit

Converting a store of format 1 began, filled the owner's disk, failed, and began again every few seconds. It now reads the old store once to size the copy, and
waits for that room. Sizing by the old files would be simpler, but they hold the old journals too, and would refuse copies that fit. Salvage had the same loop, and is
sized by its files, as it copies every row in them.

## Unreadable sectors

A hard disk that loses power in mid-sector returns `EIO` there until it is written again. If that was the page after the last batch, the store was set aside; on two
disks of three, the ring stopped. An unreadable page now counts as a wrong one, so the same three tests tell torn from damaged: later batches, the next journal, and the witness.

Two things are needed besides. It counts only after the 3 s of rereading, because the witness can lag, and a passing fault must not drop a synced batch. And the
tail is overwritten, or a luckier read at the next start would bring back a batch whose number has been used again. The witness is rewritten in place and so can
be torn the same way; it is replaced by a new file, as 16 bytes can't be written into a page that can't be read. The test disk's power cuts now leave such pages.
