# Import and export

## Reading tables

The requirement is that a bad line is named and nothing is dropped silently. The `csv` crate is lenient by design: an
unclosed quote takes the following rows into one cell, without bound, and `"a"b` reads as `ab`. So rows are split by
about 100 lines of our own (`input/cells.rs`), which call that row bad and go on from the next line. This was decided
from the crate's documented behaviour; it was not built both ways.

The delimiter is not guessed from counts of characters. It is whichever one makes the header contain the wanted column,
which can't be fooled by decimal commas. With no header there is no such test, so an ambiguous first line is an error.

Six sample files were saved again in 250 ways (line endings, encodings, quoting, titles, and so on). That found one wrong
guess: a catalog dump was recognised by its raw tabs, so the same dump was refused once a spreadsheet had quoted its JSON
column. Dumps now go through the cell splitter too. A `Total` row is stored as a record; nothing tells it from one.

## The last line wins

Batches overlap and single records are retried, so two lines with one key could land in either order. Options:

- Hold a batch until every earlier batch that shares a key is done. One key repeated often then makes the whole import
  one batch a round trip.
- Make every write conditional. That alone fences a write that got no answer and lands late, but it costs a read and a second
  write for each key that exists, which is every key of a repeated import.
- **Chosen:** one write in flight for each key. Later lines wait, and replace each other while they do. After a write with no
  answer the key rests for 15 s. Files without repeats pay nothing. The rest is a margin past the deadline and no proof,
  which the manual says.

## Resuming an import

A byte offset doesn't work for gzip or a pipe. The checkpoint is a count of records and a hash of them, and a resumed
import parses the input again from the top. It also names the ring, since a stale checkpoint that skipped records for a new ring would
spoil a restore silently. Parsing runs at about 350,000 dump lines of 550 bytes a second on one core, so resuming near the
end of 2 billion records would take about an hour and a half (an estimate). Files that large are better split.

## Export in order

Independent lanes, each with a cursor, are the simple way to be parallel, but their output differs from run to run.
Instead the span is cut into slices just ahead of the writer, each about two pages wide, and 16 are read at once. The output is in ID
order, so a restore is verified with `cmp`, and one cursor is enough to resume. The price is that neighbouring slices
mostly have one owner, so one export runs at the speed of one node's link. `--part` is what spreads the load.

## How much to keep in flight

A fixed number is either too small for 300 ms round trips or fills a nearby node's queue, which other clients then wait in.
The window grows while batches return within twice the best wait plus an allowance, shrinks by an eighth when they don't, and halves on a refusal.

The first version took the best wait from single batches and capped the window at 8,192. With emulated 300 ms round trips to the node
and between peers it stored 5,600 records a second. The guess was that the window had collapsed. Reading the code did show
a way: one small batch to a near owner sets a best that no full batch can match. Commit `3ae1cba` averages the wait over a window, and raises the
cap to 12,288. That gave 6,500, on a machine too busy for the difference to mean much, and a trace showed that the guess was not the main limit: the window stayed between 5,000 and the cap, and each batch
took 1.1 s or more. The rate over a long path is the cap divided by that wait, and the cap stays below a node's 16,384 requests so that
an import can't lock other clients out. More entry nodes are the way past it.

On six quiet cores the same setup gave 13,200 a second once under way, so half of the shortfall had been the busy machine. The rest was
the cap's place. A batch spent 0.3 s on the path and 0.6 s in the node, so a third of the window was never in the node that it protected. Nor did it
protect it from two imports. The limit of 12,288 is now the node's, for all batches together, and the import's cap is twice that. One run
each, of 400,000 records: 33.9 s before, and 22.7 s after (21,400 a second once under way).

## Not flooding the gateway

Through a gateway on 10 Mbit/s with no delay, 25,000 records of 561 bytes took 1,265 bytes each on the wire. The router dropped a fifth of
the packets, and the gateway's gets took 0.64 s. There were two causes.

- Each short write goes twice, to hide a loss. That suits a lone write, and doubles a bulk load. A node with many writes open now sends no spare.
- The window began at 512 records, which is 0.3 s of that uplink. So the best wait already held a queue, and the window settled at twice that.
  It now begins at 32, and the allowance is 50 ms, where it was 100.

Together they gave 741 bytes a record, 1,673 records a second where there had been 984, and gets of 0.05 s. With the old window and no spares,
it was 797 bytes, 1,506 a second and 0.60 s. The window alone does not end the drops: it overshoots a router's queue of 100 ms, which still lost 9% of the packets.

The window by itself, on 12 nodes of release 0.2.0 with emulated `wan.json`,
R = 7 and 8,000 records of 500 bytes (two runs each, on a busy machine):

| first window | records a second | median get through the same node |
| --- | --- | --- |
| 512 | 511, 504 | 405, 541 ms |
| 32 | 561, 560 | 231, 239 ms |

It costs nothing on one network. A million records of 100 bytes into three nodes on loopback took 17.1 to 27.8 s before `e908357`, and 16.4 to
20.4 s with it (four runs each, alternating, on an idle 32-core EPYC, release builds without LTO).

## Memory that a file or a listing can ask for

A compressed file names its own window: up to 4 GiB in xz, which was granted, and 2 GiB in zstd, which was refused with no cure. Both now get
128 MiB, which covers every preset, and the stretches of an export share that. The refusal gives the pipe that leaves the choice to the user.

A node counted a page of a listing only once it had arrived. 800 listings of long values at once took it to 644 MiB. Each now waits for room for
the longest page that it could be, and the same test peaks at 75 MiB, with all 800 answered.

## Rows that are no records

A row of totals or units, or a rounded key, may be a record all the same: `total,123` is a fair counter. Skipping it would lose data with exit 0,
so it is stored and named.

## Why a long import slows

Ten million records of 100 bytes went into three nodes with R = 3, at `59a5455`. The machine was too busy for rates to mean anything, so these are
the three nodes' processor seconds and file traffic for each million. One run.

| million | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| protocol threads, s | 48 | 47 | 49 | 48 | 57 | 46 | 50 | 58 | 62 | 58 |
| upkeep threads, s | 7 | 10 | 13 | 12 | 18 | 14 | 13 | 24 | 13 | 15 |
| read, GB | 3.0 | 3.7 | 5.1 | 3.9 | 8.0 | 2.8 | 2.4 | 9.2 | 6.9 | 5.3 |
| written, GB | 2.7 | 3.3 | 3.9 | 3.2 | 5.4 | 3.7 | 3.2 | 7.2 | 3.2 | 3.9 |

The command (6 to 7 s), the ports (7) and the syncing threads (9 to 11) stay level. The rest peaks, by up to a third in all. A call-graph profile of one node's
protocol thread at ten million (763 samples) and its count of bytes read gave three causes.

| cause | evidence | what was done |
| --- | --- | --- |
| Each measuring of the disk added up every bucket of the digest index | 6% of the protocol thread, and in proportion to the store | A running total. The import was not run again, so the gain is that share of the profile. |
| Large merges | Upkeep and the bytes written double in the fifth and eighth million | Nothing: this is the price of few runs. |
| Buckets split in waves, and a split reads its bucket from every run | The protocol thread read 7.4 GB. Hashed keys fill all buckets together, near 2.1, 4.2 and 8.4 million, which is about where reads peak. That is inferred, not traced. | Nothing. Varying the threshold would spread the waves, and save no work. |

Asking each run's filter whether a key exists takes another 9%, and grows with the count of runs.
