# Cheaper rows: long imports, short exports and the cache

**Problem.** Against 0.4.1, release 0.5.0 [imported 64 KiB values and exported short ones more slowly](../figures/bulk-work.md#two-that-are-slower-than-041), and took more memory.
No check was to be weakened for that, so a row is still hashed with SHA-256 whenever it is read.

Unless they say otherwise, figures are of `bench/loopback.py` with three nodes on five cores of a very crowded machine, three runs of each build in turn. So they are of processor time.

## Imports of 64 KiB values

A profile showed eight hashes of each value, where three nodes need three. The others were of rows that were read back.

| µs a record on the three protocol threads | runs |
| --- | --- |
| 0.4.1 | 455, 421, 349 |
| Before | 933, 772, 582 |
| **With both changes** | 418, 321, 340 |

| each alone | before | after |
| --- | --- | --- |
| **Nothing is read ahead for an import's cursor.** It asks for one in case it is killed. The node took it for a follower, and for 10 s each orderer read back all that was written. Measured as the old build's import of a pipe, with a checkpoint and without. | 706, 703, 774 | 601, 539, 568 |
| **A bucket is split with no read** if the new record is alone in its half, as its summary is at hand. A bucket holds one value of over 48 KiB, so each such write split one. Measured with no checkpoint, and with the changes below. | 601, 539, 568 | 366, 456, 417 |

Values of 8 to 48 KiB still have some rows read at each split. A table of summaries in memory would spare those, at 100 bytes a record.

**Wrong at first.** The feed's change was made for every new follower. One story failed, and others that test the queue would have passed with nothing in it. A follower of values also needs those polls for its replaced values. So it is now only for a client that asks for no values.

## Exports of 20-byte values

The profile is flat. These are shares of all the nodes' time before:

| work | % | now |
| --- | --- | --- |
| Encoding each decoded row again for its print, and looking that up | 11 | **The print is of the row's own bytes,** and a scan's are compared in one pass. That also covers the sum and the hallmark. The cache has a hash of its own. |
| Printing a version with its zeros | 3 | By a table |
| Comparing a key with an empty prefix | 3 | Skipped. `memcmp` took that long for no bytes, most likely as an empty slice points at no page. |
| SHA-256: at the disk, off the wire and at the port | 12 | Kept |
| The rest of decoding a row | 14 | Kept |

Together, all nodes' time fell from 2.9 to 4.5 µs a record, with a median of 3.6, to 2.7 to 3.7, with 3.1, in six exports each. 0.4.1 took 1.7 to 3.3, with 2.2.
The rest of that gap is the three hashes and a longer row. To skip the hash where a print matches would save a third of it. But memory that flips before a row is encoded would then go unseen at its own node, and each reader would refuse the page for up to a week.

## Gets of long values

[The fixes of 0.5.1](../figures/what-the-fixes-of-0.5.1-cost.md) had cost these a quarter. A get hashed its record as it came, again as evidence, and now a third time at its port.
The later two are only for bad memory. So a record of 1 KiB or more keeps a print of 64 bits from just before it was hashed, and is hashed again only if that no longer fits.

This is `bench/interfaces.py` on eight cores of a quiet machine, with that change alone, three runs each in turn:

| gets of 64 KiB, thousands a second | before | after | the nodes' µs: before; after |
| --- | --- | --- | --- |
| Redis | 2.3, 2.9, 3.3 | 4.8, 3.8, 3.2 | 394; 322 |
| HTTP/1.1 | 5.7, 5.9, 5.2 | 8.2, 9.2, 6.8 | 305; 209 |
| HTTP/2 | 6.8, 7.0, 6.6 | 10.4, 10.9, 9.2 | 273; 198 |
| Batches | 5.4, 5.5, 3.9 | 6.9, 6.9, 7.1 | 313; 244 |
| `export`, the median of three in each | 3.2, 2.8, 3.1 | 3.3, 3.4, 3.5 | 475; 476 |

That build printed every record. It gained nothing at 500 bytes, and exports of 20 bytes went from 508,000 a second to 466,000, within their ranges. So short values are left out. A record takes 8 bytes more in memory.

## Memory

A sampling allocator showed what was alive, beside the resident size.

| MiB, in `ringkeep-load bench memory` with 700,000 records | at the peak | at rest |
| --- | --- | --- |
| The program's own pages, which the system can drop and a machine's nodes share | 25 | 25 |
| Prints | 15 | 15 |
| All else that is alive: the cache, journals' indexes, buckets, and writes in flight | 15 to 29 | 10 to 18 |
| Kept by the allocator, or in half-empty pages | 25 to 35 | 23 to 28 |

**The record cache took 58 MiB, where 32 are documented,** while keys were deleted in bulk. It counted 300 bytes for an entry, but a slot of its table had 240, half of them were empty, and a trail's 200 or more were not counted.
Rows are now boxed, and counted in full. The peak of `delete --from` with 200,000 keys fell from 158, 171 and 148 MiB to 128, 124 and 131, with no change in processor time. The cache holds about a fifth fewer records of 500 bytes.

| tried | result |
| --- | --- |
| Prints in runs of one capacity, as growing ones seemed likely to leave half-empty pages in each size | A wrong guess. Alone in a process, both take 24 to 25 resident bytes for each. Not kept. |
| The allocator gives pages back after 25 ms, and not 1 s | The median peak fell from 93 and 90 MiB to 77, and an import's from 134 to 106. But page faults doubled, and imports took 12% more processor time and exports 40%. Not kept. |
| After 0, 100 or 250 ms | 73, 84 and 79 MiB, in one run each, but the highest node had 95, 84 and 125. |
| Pages are reclaimed across threads, and none is retained | 83, and 109 for the highest |

**What stands in the way.** An idle node has 4 to 5 MiB of its own, so 24 MiB needs a smaller program, or one whose busy code lies together: 20 of its 25 MB of code are mapped, as the system maps 64 KiB around each page that is used.
A peak of 64 MiB leaves 24 beside the program and the prints, which is what else is alive with no slack at all.

## All of it, against 0.4.1

`030ce414` and a build with every change above ran in turn on a quiet machine of 32 cores, three times each, without link-time optimization. The short records ran beside the test of memory, on half of the cores each.

| | 0.4.1 | now | 0.5.0's published share of 0.4.1's |
| --- | --- | --- | --- |
| `import` of 4,000 values of 64 KiB, a second | 2,170; 2,336; 2,315 | **2,121; 1,953; 1,954** | 0.58 |
| Their `export` | 3,787; 3,466; 3,919 | 3,848; 3,971; 3,753 | 1.0 |
| `import` of 200,000 of 20 bytes, in thousands | 25; 25; 24 | 37; 41; 37 | 1.3 |
| Their `export`: the median and range of nine | 502 (428 to 660) | 494 (434 to 595) | 0.80 |
| The nodes' µs for each of those | 2.9 | **4.4** | |
| The median node's peak with 700,000 records, MiB | 127; 130; 126 | **87; 85; 93** | 1.2 |
| The highest node's | 133; 160; 155 | 111; 104; 105 | |

So long imports are at 0.84 of 0.4.1's rate. The nodes take about 210 µs more for each, of which three hashes are 120 by calculation. Short exports match its rate on spare cores, and take half as much CPU again.
The lower peak is not these changes' doing: on the crowded machine, 0.5.0 had 91 MiB and 0.4.1 157, in one run each. Why that differs from the published runs is not known.
Each whole run took 12 s longer than 0.4.1's, in the test of memory. Whether the ring formed or loaded more slowly was not noted.

**Tests.** `a_long_record_gets_its_own_bucket_with_no_read`, `a_long_record_is_hashed_when_it_is_summed_or_decoded_and_only_printed_after_that`, `the_cache_counts_what_short_records_take_beside_their_bytes`, and the story `nothing_is_read_for_a_client_that_only_has_a_cursor_for_keys_until_it_is_back`.
Two tests of cold buckets wrote only new long records, which are no longer read. Their keys now first have short values, so that they test what they did.
