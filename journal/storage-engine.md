# The storage engine

**Problem.** A node needs an ordered map with atomic, synced batches. It must never return damaged bytes, and a hundred of them must
share one small machine and one disk.

## Why fjall

From an earlier comparison on 500,000 records of 500 bytes, quoted here and not repeated:

| | fjall 3.1 | redb 5.0 | LMDB (heed 0.23) | RocksDB |
| --- | --- | --- | --- | --- |
| Synced commits a second, of 1 and of 64 records | 2,900; 1,250 | 2,000; 240 | 1,600; 260 | 2,900; 1,500 |
| The same, of 1 record, from 80 processes on 2 cores | 28,000 | 6,200 | 10,400 | 25,000 |
| A flipped byte in a value | error | wrong value | wrong value | error |
| Memory after a flat-out load, MiB | 78 to 119 | 9 | 15, and the mapped file | 30 |
| Cold build, CPU-seconds | 53 | 29 | 19 | 2,350 |

Only fjall and RocksDB check what they read, and RocksDB takes 20 minutes to build on two cores. The lock file has fjall 3.1.13, since
3.1.14 needs a release of `sfa` that could not be had. Their sources differ in test hooks, in transactions, and in a fix for
keyspaces that are created or deleted after a reopening. We use one keyspace, made with the store.

## Our use, read against fjall's source

| what the source does | what we do |
| --- | --- |
| `WriteBatch::commit` writes the journal, syncs it under `PersistMode::SyncData`, and only then fills the memtable. A new journal file and its folder are synced. | One batch, one commit. A row that can be read is on the disk. |
| A failed write poisons the database, and a failed background job does so without saying why. | Drop everything and reopen. Check every table first, in case a compaction met damage. Write the recovered rows to a table, since after a failed sync the journal may be right only in the page cache. |
| The journal's reader takes most entries that don't parse for a torn tail, and cuts the file there. A batch's sequence number is outside its checksum. | Batches form a chain (`storage/chain.rs`), whose length is also kept in a file beside the journal. A test flips each byte of a journal in turn: the store either refuses to open or has every row. That file is not synced, so damage to the last half minute's batches just after a power cut can pass. That is an old disk, which the protocol survives. |
| The manifest's checksum is written, and never checked. | Check it before opening. |
| Reads are answered from the block cache, and filters and indexes stay in memory. | The scrub hashes whole files. The plan was to read every row; a test shows that this misses a flipped byte in a cached block. |
| Each commit over the memtable's limit queues a request for the worker, and the worker blocks when it sends itself a flush through that same bounded queue. Writers stall in a loop that never checks for poison. | Rotate memtables and wait for room ourselves. The deadlock is from reading alone: 53,000 synced batches in 40 s did not produce it. |
| Replaced tables are deleted only at a later rotation of the memtable. | Flush after a compaction and after a burst. Without that, removing every row made a 2.2 MB store grow to 2.5 MB. |

Several of these use calls that fjall hides from its documentation, so an upgrade needs `cargo test -p ringkeep-node`.

## Memory

One node, just after importing 700,000 records flat out and again at rest. One run each, on a busy machine, so times are not comparable.

| allocator | empty, MiB | loaded | at rest |
| --- | --- | --- | --- |
| glibc | 15 | 82 | 81 |
| jemalloc | 17 | 95 | 61 |
| mimalloc | 16 | 95 | 75 |
| **glibc, with `malloc_trim` now and then** | 14 | 110 | 56 |
| the same, with one arena | 14 | 61 | 43 |

About 13 MiB of each is the program's own pages, which a host's nodes share. One arena was smallest, but its threads switched about ten
times as often and the import took twice as long. The node has since moved to mimalloc, for speed: see [throughput.md](throughput.md).

## Wrong guesses

- Flushing whenever a node fell idle for 2 s looked free. At a write or two a second it would have made tables every few minutes, and
  rewritten a level each time. Now only the end of a burst flushes.
- Compacting as soon as a quarter of the rows were removed rewrote the store in the middle of a shed, and took a node with a 256 MiB cap
  to 415 MiB. Now it waits for the removals to pause, and for room.
