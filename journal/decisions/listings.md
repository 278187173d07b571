# Listings: full pages, and compressed ones

All counts are from 16 real nodes on loopback with R = 3 and 200,012 records. The machine was busy, so the counts are the evidence.
Each listing gave the same keys in the same order before and after.

## A page for each range

An owner's page ends with its range, or after it has read 8,192 records, however few passed the filter. The HTTP port passed each on
as it was, so a client made a request for each, in turn, and most were empty.

| option | verdict |
| --- | --- |
| Let owners read more | They do nothing else meanwhile, and there is still a page for each range. Not built. |
| Follow the pages in the node, in turn | It saves only the client's hop. Not built. |
| Cut the whole span into 16 | A page must be unbroken, so all but the first part is thrown away once the page fills. Not built. |
| **Read up to 16 spans just ahead, each about a page wide** | Chosen. No more are asked for than the pages so far suggest will fill this one. |

| listing | keys | requests | scans of owners |
| --- | --- | --- | --- |
| A rare prefix | 12 | 33 → 1 | 33 → 46 to 49 |
| A prefix of one key in 18 | 11,111 | 33 → 12 | 33 → 46 to 49 |
| A common prefix, with values | 30,000 | 40 → 39 or 40 | 40 → 40 or 41 |
| Everything, keys alone | 200,012 | 206 → 201 | 206 → 217 |

The price is more scans, as spans don't end where ranges do. A node reads ahead only while half of its room for pages is free, and stops
at 16 KiB, which is the shortest page of an owner that paces its upload. `export` with a prefix or a backup reads many spans itself,
and gets owners' pages as before.

## SCAN with a pattern

Timing every route showed one far behind the rest. Owners filter by a pattern's plain start, but `MATCH *ew/*` has none, so each call read ten
keys and returned none: 4,544 calls covered under a quarter of the ring. A call now counts matches, and its pages grow fourfold while keys are
rejected. The whole ring takes 2 calls and 213 scans. It still reads in turn, as half a second is too short to gain by reading ahead on far links.

## Compressing pages

Bytes from the node to `export`, for 30,000 records. The catalog text is made up, in the layout of Open Library's editions, with words drawn from this journal.

| values | before | with zstd | |
| --- | --- | --- | --- |
| Catalog text | 18.97 MB | 4.14 MB | 4.6 times fewer |
| 500 random bytes | 22.69 MB | 15.43 MB | 1.5 times, which only undoes JSON and base64 |

| one page of text | ratio | MB/s, on the busy machine |
| --- | --- | --- |
| **zstd 1** | 4.6 | 457 |
| zstd 3 | 5.0 | 307 |
| zstd 6 | 5.3 | 99 |
| gzip 1 | 4.1 | |

The client asks with `Accept-Encoding`, so 0.2.0 on either side gets plain pages; all four pairings exported the same bytes. It doesn't ask on
loopback, where a page's 1.4 ms would buy nothing. A streaming layer would have hidden a reply's length from the port's count of memory.

**Left undone:** pages still go from their owners to the entry node uncompressed, and that link is the one that `--max-upload` paces. It needs a new
form of the page on the wire, as copies have. An export through a gateway on the same machine therefore gains nothing.
