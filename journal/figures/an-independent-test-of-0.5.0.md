# An independent test of 0.5.0

A model that wrote none of the code listed the promises, recorded what clients sent and got while real nodes failed, and checked each record.
No acknowledged write was lost or applied twice, and no get was stale. It found [four faults](#what-broke), which are mended.
The check ran on release builds of 7c793066, e0f0a5a0 and 4d4a4e19, and was repeated on 20fb1b70, after the core's freeze. Shorter ones followed [the next fixes](#after-the-last-fixes), and [the last](#after-the-mends-for-liars-freezes-and-imports).

Rings had 3 to 9 members and a gateway or two, but for one of 12, one of 24 and one of 68. In the recorded loads each node had its own router and file system, so a power cut really lost unsynced bytes.
The faults were kills, power cuts, pauses, every kind of cut, lossy and narrow lines, joins, leaves, wall clocks wrong by up to 4.6 days, and disks that were emptied, put back, damaged, slow or full.
The machine was crowded, so nothing here is a figure of speed. The scripts are not in this repository.

## The promises, and how each was checked

| promise | check |
| --- | --- |
| [1 to 5](../../docs/promises.md): right answers, saved, deleted, honest failures, old disks | Registers, counters and sets by HTTP/1.1, HTTP/2, batches and Redis, with half of the calls on three keys. Rules on every key, and a search for one order. So each 412 and 503 is held against what was later read, also where an heir gave it. |
| 6 to 11: strangers, one ring, in step, available | The same records, and the ring's state 45 s after the last fault |
| 12: the feed | Followers that roam and go back. One that has caught up counts as a read of every key. |
| 13: altered records | One member's rows edited with fresh checksums. The memory of a running member or gateway edited between requests, and then every kind of read and edit. |
| 14: ages | Each answer is judged as a plain get that began its own `Age` earlier. With `Age` cut to 0.3 of itself, the check failed in nine ways, as it should. |
| 15: a liar | One member built with `lies`, which changed its lie every 3 s |
| [Bundles](../../docs/internals/bundles.md) keep each item's order, condition and idempotency key | Batches of neighbouring keys, sent again whole or in part through other nodes |
| [An import](../../docs/commands.md#import) stores the last row, or the first with `--if-absent`, resumes, and undoes no edit | Files with repeated keys, under signals and rival edits. The ring, its export and a follower's copy are compared with a separate reading of each file. |
| [`erase`](../../docs/erasing.md) reports truly, and removes nothing else | After each report, every unnamed node's files are searched and its caches asked. Other keys, set-aside records and a damaged store's other rows must be unchanged. |
| Old values go within two days | The nodes restart with their wall clocks three days ahead. |
| [A backup through an outage](../../docs/commands.md#while-a-range-is-down) never passes for whole | Its records, spans and exit codes, in the outage and after it |
| A reply goes to its own request, and a pipeline keeps its order | Deep pipelines through a gateway with open lanes. Each connection has its own keys, so each reply has one right answer. |

## What was recorded

| | earlier builds | 20fb1b70 |
| --- | --- | --- |
| Recorded loads; their faults | 26; over 498 | 5; 90 |
| Tries; changes followed | 1,740,306; 957,670 | 304,799; 211,504 |
| Writes sent as neighbours in a batch; tries that sent one again | 460,447; 228,841 | 85,803; 29,451 |
| Aged answers that were judged, from a copy | 243,948 | 68,200 |
| Keys that the search decided; that passed only the rules | 15,303; 657 | 3,483; 17 |
| Loads with a liar; with an upgrade from 0.4.1 and the switch | 5; 2 | 1; 1 |
| **Wrong answers in those** | **0** | **0** |
| Rows imported; interruptions; rival edits | 2,825,000; 100; 6,220 | 220,000; 18; 1,570 |
| Keys erased; disks searched; power cuts in mid-wipe | 1,521; 822; 12 | 362; 177; 2 |
| Pipelined replies checked | 2,733,997 | 1,642,586 |
| Gets of one hot key among 68 nodes | 47,772 | not repeated |

One import run of each column had a ring mixed with 0.4.1.

## What broke

| fault | cause | mend |
| --- | --- | --- |
| A killed import, run again, left about 570 of 10,000 repeated keys on their first row, and named them as changed. 0.4.1 did not. | The sort put a key's rows in doubt together. | c0e60be2 |
| `erase` exited 0 beside a gateway that had been paused for 130 s, which then served the value to an aged get. | Members forgot a gateway after 120 s. | e53490cc |
| The feed gave 295 of 300 records with bytes that memory had altered. | Pages that waited for a follower were not checked. | e1be4823, eb2b13ca |
| A paused follower appended a value after `erase --archive` had exited 0. | Its reply was already on its way. | 3cd30100 |

Each case holds on 20fb1b70.

## Breaches that are no wrong answer

Twenty-one of the 31 loads had one. The first two have since been mended, and the rest not:

- **Joins and leaves alone fail keyed writes, with three copies.** With one every 2 to 8 s in a ring of six or seven, 4 to 16% of tries got `cannot_tell` in five runs of five, first tries on ordinary keys too. 0.4.1 had 11 and 12%. That breaks promise 9. One run with seven copies had no failure. Not traced.
- **A keyed write that is sent again after about a minute may wait out its fence,** and get `overdue` where `cannot_tell` is due. That followed long faults in four loads. Restarting every node did not repeat it.
- **A Redis read was refused after 5 s or more,** past its deadline of 4 s: 51 times, in three loads with overlapping faults. Not traced.
- **A killed import still leaves keys out, names them and exits 4,** as its page says: a third of the keys of one short `--collect`, and repeated keys in a file that is too short to be sorted.
- **Followers did not catch up in 45 s** in three loads where 13 of them read 30,000 records or more at once. The guess is the upload cap.

With three copies, two loads and one import left a range waiting for `recover`, after a lost disk and a restart. That is a stated limit. The import was stopped, and is not counted.
One upgrade restarted a third member of five while two were paused. A few requests failed while the machine was starved, and one in a calm run with a liar.
The day of 24 nodes on home lines failed 18 writes beside a quorum, of 90,758 tries.

Two reports are put down to the test, by their timing: it searched the disk of a node that had left, and a power cut brought back the file with which it had filled a disk.

## After the last fixes

Another such model ran the same tools on 1f3b58f9, once each, and found no loss or wrong answer.

| run | recorded |
| --- | --- |
| Two loads, with seven copies and with three | 141,486 tries under 42 faults, and 85,918 changes followed. The search decided 1,374 keys, and 26 passed only the rules. |
| Imports and restores | 180,000 rows, and 132,904 restored, under 13 faults and 7 interruptions |
| The switch, in a ring that holds data | 17,703 requests. None failed, and the longest took 154 ms. |
| An altered disk | 19,308 rows were altered, and none of 17,600 gets was forged. |

It only read the mend of `recover --intact`. It also read the bound that [the wider window](../bugs/hashing-a-range-held-requests-up.md) changed in its test, and found it as strict: still one to three orderers' windows.

## After the mends for liars, freezes and imports

A third such model read each mend and each changed test, and ran the same tools, once each. It found no loss or wrong answer. The rings' disks were in memory, with the same cuts of power.

| build | run | recorded |
| --- | --- | --- |
| e7ec634e | Overlapping faults, with seven copies | 60,505 tries under 23 faults |
| e7ec634e | Only joins and leaves, with three copies | 65,857 tries under 37 of them. None failed, where 4 to 16% had. |
| e7ec634e | Imports and a restore, with 300 ms for each sync of the checkpoint in one run. The other resumed checkpoints of dd6c6bf5. | 485,000 rows and 75,714 restored, under 33 faults, 12 kills and 709 rival edits. Killed imports named 6,435 keys and left them out. |
| e7ec634e | The day of 24 nodes on home lines | 95,220 tries. **61 failed beside a quorum,** where the first such run had 18. Not traced. |
| 39a43367 | One fault at a time, with three copies and 30,000 more records | 53,252 tries under 10 faults |
| 39a43367 | Pipelines of 3,000 gets of four counters that others raise. Reversed replies fail the check. | 13.1 million gets under 8 faults. None went back. How many had ranks was not counted. |
| 39a43367 | Pipelines whose replies each have one right answer | 755,840 replies under 7 faults |
| 39a43367 | Imports and exports through a gateway of 20 members, which loses 4% of its datagrams and stalls | 300,000 rows. All six exports were equal to them. |
| 21a0a6b1, with the last fixes | Overlapping faults, with seven copies | 56,740 tries under 25 faults |
| 21a0a6b1 | Imports and restores | 65,000 rows and 39,724 restored, under 8 faults and 684 rival edits. One killed import named 2,707 keys and left them out. |

It missed [a liar's receipt](../bugs/a-liar-had-a-write-applied-twice.md) that had an applied write called refused, which seeds then found. No real ring with a liar was run on these builds.

**Limits.** It could not refute those on two keys that retire each other, on one liar's vote, or on a freeze beside a stopped process or a second machine.
That [a write with under 3 s is spared](../decisions/a-write-loses-its-unchecked-time.md#what-no-rule-can-tell) is a choice: to refuse such writes would close it.

**Changed tests.** Two were less strict than what they replaced, and were tightened: 1cc78cd8 excused every sound node that was named beside a liar, and a slow story no longer demanded that its last repairs end.
One restaged story, which it passed, no longer caught its clause, as its author then found. The rest were as strict, 375fd4dd among them, but for two that follow a stated limit: the simulator's liar spares the notes of keys that it orders, and a node may be named for forged rows in its cache.

## Not tried

Freezes that stop a machine's clocks, and snapshots with memory, under these loads. Torn pages in a wipe. An edit of a disk that also forges its hashes. TLS and tokens. Recoveries that may lose writes, but for what they set aside.
