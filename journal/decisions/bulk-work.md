# Bulk work from many owners at once

**The problem.** At two billion records, a night's changes took four days, and a restore over a week (calculated). A range then has 100,000 records, and its owner sends about 1,800 a second
at the default cap. So 100,000 a second takes 56 owners at once at the very least. A whole export drew on 16, a restore on 32, and everything else on one.

## What held the import down

| run of the old code, through a gateway on `wan.json` | records a second | what it showed |
| --- | --- | --- |
| 32 nodes on two cores | 1,591 | Those cores were 94% busy. The gateway was idle because the ring was not. |
| 8 nodes on four cores | 1,546 | More CPU gave nothing, and other clients' gets hardly slowed. So there was a second limit. |
| The same with no loss | 2,643 | The regions were drawn anew, so this is only a hint. |

The window closes when a batch takes twice as long as the best. The best came from the first batches, of four records. But a batch ends with its slowest record, and one of 500 nearly always has a lost datagram.
The window took that for a queue. The node now says how long the last fifth of a batch held it up, and the client leaves that out. Shorter batches would have needed thousands of connections,
and a window with no delay signal floods a home line. Neither was built.

## Listings

| option | verdict |
| --- | --- |
| Write chunks in any order | It needs no spool. But exports are compared byte for byte, and chains are merged in ID order. Only `count` and `delete` do it. |
| For `--since`, a lane for each of the backup's seams | There are 32, each file of a chain has its own, and the whole output would wait in the spool. Not built. |
| **Read the backup once, and spool each lane's keys and checksums** | Chosen. It works on any export, and takes about 50 bytes a record. |

One walk now serves every command. A lane is about a range wide, and asks for a page at a time, so the slices within a lane are gone. Lanes open as the pace allows, so a slow line has few, and loses little when interrupted.

**What failed.** One shared file, behind 16 MiB of memory. The test that damages a later lane's file found none. Neighbouring lanes now share a file, and the memory tier is gone.

A restore reads up to 512 stretches. Release 0.3.0 refuses over 31 seams, so the rest are in a new field. Each stretch has a decoder, so an export with long chunks gets fewer.

## A small ring

Four nodes that could send an archive in 27 s took 60. The largest range set the time. By reading, an owner also stood idle: an asker that came a moment early was sent to the back of the line.
Pages now wait at their sender for up to 0.6 s.

| who else sends | verdict |
| --- | --- |
| The entry node reads any member, and has the owner check fingerprints | It needs no new rule, but a second round trip, and SHA-256 twice. Not built. |
| **The owner reads and confirms the page, and sends a member its digest** | Chosen. The member sends those very bytes or nothing, so no new rule decides what is true. The page is read twice. |

The same export takes 5 s. That is past the caps, as the member that it enters by now reads its own copies. In the simulator, a node with no copy draws over twice one cap from three members.
These two changes were not timed apart. The core gained about 230 lines.

## Figures

`bench/bulk.py --nodes 8 --records 100000`, with everything on four cores. One run each, of a release build before and a dev build after, in records a second:

| | before | after | other clients' p99 after, against 55 ms idle |
| --- | --- | --- | --- |
| Import | 1,546 | 3,995 | 148 |
| Restore | 647 | 3,213 | 106 |
| Export | 14,209 | 24,348 | 70 |
| Changes of 15%, by records compared | 55,856 | 69,820 | 58 |

[On 100 nodes](../../docs/performance.md#through-one-gateway) an import reached 14,400 a second. The machine spent 1.2 to 1.5 ms of CPU on each record, so 50,000 would take over 60 cores, and a gateway's own limit is still unknown.
A first attempt, with 800,000 records and a restore, ran past its limit of 170 s three times, and its figures were lost.

**Wrong guess.** That these members had the default cap. Nodes on loopback have none, so these runs never had one member send for another.

## Left undone

- An import that fills a small ring still slows others, since its window allows twice the idle delay. A tighter one was not tried.
- `count` fetches the keys that it counts. Owners could count them.
- A lane has at most 64 MiB of output. Where ranges are far larger, lanes share owners, and `--part` is still the way to go wider.
- No command has run against 20,000 ranges, or over real links.
