# The storage engine

**Problem.** A node needs an ordered map with atomic, synced batches. It must never return damaged bytes, unsynced bytes must never cost
synced ones, and the protocol's thread must never wait for it.

## The first choice, and why it went

From an earlier comparison on 500,000 records of 500 bytes, quoted here and not repeated:

| | fjall 3.1 | redb 5.0 | LMDB (heed 0.23) | RocksDB |
| --- | --- | --- | --- | --- |
| Synced commits a second, of 1 and of 64 records | 2,900; 1,250 | 2,000; 240 | 1,600; 260 | 2,900; 1,500 |
| The same, of 1 record, from 80 processes on 2 cores | 28,000 | 6,200 | 10,400 | 25,000 |
| A flipped byte in a value | error | wrong value | wrong value | error |
| Memory after a flat-out load, MiB | 78 to 119 | 9 | 15, and the mapped file | 30 |
| Cold build, CPU-seconds | 53 | 29 | 19 | 2,350 |

Only fjall and RocksDB check what they read, and RocksDB takes 20 minutes to build on two cores. So disk format 1 was fjall, with a chain of
batches, a manifest check, a scrub and a write stall of our own around it. Four faults remained that no wrapper could mend.

| fault | how it got past the checks |
| --- | --- |
| A torn page in the middle of an unsynced batch fails the whole journal. Seven stores went in one power cut. | The tests killed processes and flipped synced bytes. A kill loses no page, and the simulator's disk takes whole batches. |
| A corrupt length aborts the process, and an empty table file looks like a passing fault. | Damage was only ever one flipped bit in a small journal or in a value. |
| A compaction holds a lock across a sync, and readers wait for it. | No test had slow syncs and a compaction at once. |
| A read can't say that it would block. | Every test's data fitted in the page cache. |

RocksDB would mend the first three, at that build time, and can't tell a read from the page cache from one that waits. It was not built.

## Format 2

`crates/store` is about 1,900 lines, since it has fixed keys that are hashes, one writer, no snapshots and no cache of its own.

- **Batches end at a page's end**, so a synced page is never written again. That costs 4 KiB a sync, which the device wrote anyway.
- **Each row has its own checksums, seeded by file and offset.** No length is used before it is checked. Salvage needs no manifest or index,
  and a flipped byte costs one row, where it cost a block or the journal.
- **Each opening starts a new journal, and commits the last batch again.** After a failed sync that batch may be in the page cache alone.
- **Runs of like size are merged six at a time**, a table at a step. Importing 10 million records wrote 15.7 GB for a store of 2.8.
- **The disk is a trait.** Tests stop the engine at each of over 500 calls, and keep, lose, halve or scramble each unsynced page and name.

Those tests passed while one hole was left. A damaged first batch, followed by exactly one synced batch, passed for a torn tail if the witness was
torn too. A torn batch has only one head, so any later head now shows damage.

The upgrade copies every row beside the old store, and the rename of `state.json` commits it. Converting in place would need no room, but
would leave no way back from a failure half way. It still reads with fjall, so a format-1 store that makes fjall abort must be emptied by hand.

## A late mount

A node that started before its disk was mounted opened new files by path, and so wrote into the real store later. No test changed what a path
led to under a running node. All paths now start at `/proc/self/fd/N`. `openat` would do without `/proc`, but the key files and fjall take
paths, and changing directory would break the relative paths of other flags. The manifest also names its node.

## Lost time

A process that is restored with its memory sees only that its timer is seconds late, just as after `SIGSTOP`. The tests treated every pause as
harmless, and had no snapshot. So two seconds that the thread spent neither running nor waiting for a CPU end the run. The price is that a
bare majority with a woken node waits. Requests stay queued for the new run.

Under overload, a ring of 20,000 made 1,219 needless new runs. Its logs don't say which check fired, and four causes were found by reading. The clocks and the
thread's figures were read one after another, with room for a stall between them. The figures could be 2 s old. They leave out a hypervisor's turns, so a
wait for a CPU now explains three times its length. And packets were dated from before a stall.

**Wrong guess:** that the peers' ordinary inquiry could clear a leap of the wall clock. Seeds found stale reads within minutes, and again after a
first tightening (a44be43).

## Slow and cold disks

| option | verdict |
| --- | --- |
| Make every read in the core asynchronous | Not built. Some twenty handlers would each need a suspended state, and a rule for what may change meanwhile. |
| Hold the message back while another thread fetches its rows | Kept. To the protocol it is a late packet, so safety needs no new argument. `RWF_NOWAIT` tells what is cold. |

At first a read that nobody had asked about was still right, and only blocked. That was thought rare, from one run in which one read blocked.
But each new path had to remember to ask, and batches of gets didn't: 1,000 cold keys held the thread for 12 s on a spinning disk. Nine other
reads had no guard either, and a file system with no `RWF_NOWAIT` had none at all.

| option | verdict |
| --- | --- |
| Add the missing guards, and have the simulator fail a read that had none | Not built. The guard and the read can disagree, as when an unsynced delete makes a scan go further. |
| **The read itself gives `None`, and starts its fetch** | Chosen. A path that forgets doesn't compile, and copies and sweeps scan once where they scanned twice. No handler needed a suspended state: each drops a message, or leaves its work queued. |
| The fetch hands its rows to the core | Not built. They would have to be merged with every batch that is synced meanwhile. |
| **The store keeps the bytes that a fetch has read** | Chosen. Files never change where readers look, so there is nothing to invalidate, and nothing rests on the page cache. |

Seeds run every other boot with half of its reads cold. A waiting message used to be tried again whenever any fetch ended, and now only when its own has.
On overlayfs, where every record is fetched, three nodes at first served 6,400 requests a second, against over 120,000 on ext4, and a join after that load had not
settled in 40 s. The driver took one fetch's end in a round. With 128 under way, threads that keep working and all ends taken at once, they served 48,000 to 58,000, and the join took 2 s.
`RWF_NOWAIT` may itself start a read ahead, which can wait for a file system's own index. That is left.

Gets of unwritten keys waited since each write is followed by a sweep, which raises the floor of every key in the range. A member now reports such
a key under its last synced floor. With syncs of up to 2 s on a joining node, p99 of gets through it is 171 ms, against 120 on a fast disk.

## Memory

Under fjall, one node just after importing 700,000 records flat out and again at rest. One run each, on a busy machine.

| allocator | empty, MiB | loaded | at rest |
| --- | --- | --- | --- |
| glibc | 15 | 82 | 81 |
| jemalloc | 17 | 95 | 61 |
| mimalloc | 16 | 95 | 75 |
| **glibc, with `malloc_trim` now and then** | 14 | 110 | 56 |
| the same, with one arena | 14 | 61 | 43 |

About 13 MiB of each is the program's own pages, which a host's nodes share. One arena was smallest, but its threads switched about ten
times as often and the import took twice as long. The node has since moved to mimalloc, for speed: see [throughput.md](../figures/throughput.md).

Format 2 keeps no rows in memory, only a journal's index. With 700,000 records a node takes 34 MiB, and 53 at the peak of the import.

## Wrong guesses under format 1 that still hold

- Flushing whenever a node fell idle for 2 s looked free. At a write or two a second it would have made tables every few minutes, and
  rewritten a level each time. Only the end of a burst flushes.
- Compacting as soon as a quarter of the rows were removed rewrote the store in the middle of a shed, and took a node with a 256 MiB cap
  to 415 MiB. A merge now frees room after each table.

## Trials that found nothing

- **Failed syncs on XFS and btrfs.** One node with one copy took puts while its loop device refused writes for 20 ms to 1 s, 8 and 9 times. After each the disk was mounted again.
  All 5,994 acknowledged puts were there, and the store was never called damaged.
- **A soak of damage** once ended with a range that had no quorum. It did not repeat in 26 flipped, cut or removed files among four nodes, each after the ring had settled.
