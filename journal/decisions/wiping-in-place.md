# Old values are wiped in place, unless a merge writes less

A test of a takedown deleted 100 of 150,000 records on three nodes. All 300 copies outlived a rest and a restart, and went only once a fifth of the other records had been rewritten.
The aim was that they go within two days, inside a budget of 1.5 GB of writes a day for all that a node does.

## Options

MB a day besides the journals, by `erasure_cost`, with a cleaning every 42 hours. The bytes are those handed to the system, and one run each is enough, as no timing enters.

| store | replaced a day | no cleanings | a merge of all runs | the cheaper of that and wiping |
| --- | --- | --- | --- | --- |
| 0.44 GB | 1,000 | 0 | 255 | 10 |
| | 24,000 | 44 | 286 | 221 |
| | 121,000 | 342 | 463 | 463 |
| | 242,000 | 757 | 757 | 757 |
| 2.2 GB | 1,000 | 0 | 1,270 | 10 |
| | 121,000 | 315 | 1,492 | 1,255 |

| design | why not |
| --- | --- |
| A merge of all runs on a timer | Its cost follows the store and not the deletes: 11 GB a day at the default cap (calculated), for one delete. |
| Rewriting only the tables that have an old value | A store has about 64 tables and keys are hashes, so 200 deletes touch 95% of them (calculated). |
| Punching holes | A page has six rows, and five are live. |
| Wiping with no copy of the page | Half the cost, but a power cut may tear the page. The store's test of power cuts counts the cuts that would have lost a live row, and insists on over ten. |
| A key for each row, and erasing the keys | It writes a fortieth, but every read decrypts, and it is a new format. |
| Giving the wiped row a valid checksum | 0.4.1 could then read it. But a read beside the write could see half a header, and salvage would take the filler for an altered record. |

The floor for a page that holds an old value is one write of it, and wiping takes two. Where most pages have one, the floor is the store, which the merge meets.

## Wrong guesses

- **I began with one period, of 22 hours,** since a former member's cache keeps a value for 23 first. At 242,000 replacements a day that wrote 922 MB against 713, because the store's own full merges come every 34 hours and no longer sufficed.
  With 42 hours it adds nothing there. The cache's table is small, and is cleaned twice as often.
- **A cleaning at each start would not serve a node that returns.** It has yet to hear of the deletes. And it then moved its old ranges to its cache, for 23 hours more. Both now count from when the node was last in step.
  So a node that was away for over 23 hours caches nothing of what it then gives up.
- **Tables and journals are not all.** Values also lay in `witness` on slow disks, in the reserve's spare files, past the ends of files that were made of those, under a merge's floor, and in the saved answers of swaps.
  Three caches in memory made room only by size.

## What is left

A store that is five times the usual size and has 121,000 replacements a day spends 0.94 GB a day on this. A longer promise is the only cure, short of the keys above.
