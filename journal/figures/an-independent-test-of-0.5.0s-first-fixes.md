# An independent test of 0.5.0's first fixes

A tester that wrote none of the fixes ran real processes of 573f8490, 236b822c, 417b716e and 9bc19485, in the dev profile, with 0.4.1 (030ce414) as the older release.
The runs had six cores of a crowded machine, whose load was 30 to 240 on 32 cores. So they say nothing of speed, and little of failed requests.

## What failed

Each began with an edit of one member's rows, whose checksums were made to fit.

| edit | result | state at 9bc19485 |
| --- | --- | --- |
| The value, its sum and index, and a later epoch in the row's stamp | It was served and replaced every honest copy, at R = 3, 5 and 7. The orderer could not store the true record over it, and took the key for known. | Mended by 9ed6421a |
| A made-up later write: value, version, salt and tick | Every honest orderer took it for a fork, and began a new run. At R = 3 the edit then won, in 4 of 4 runs, for up to 212 of 640 records. | Mended by 9ed6421a, but `check` does not name that member |
| Both, and then a recovery from that disk and two fresh members of seven | `recover` exits 0 with no key in doubt, and the ring serves the edit, in 3 of 3 runs. | Open |
| A later epoch in the slots' promises | Ranges have no quorum for as long as was watched, 65 s, though every member is up, and `check` points to `recover`. 3 of 3 runs, with no wrong answer. | Open |

The simulator's edits had left stamps, ticks and slots alone, which no hash that members compare ties to a write.

## What held

| test | commit | count |
| --- | --- | --- |
| The edit that began this work, among 12 nodes across an internet, with churn, a revocation, and `import --if-absent` | 236b822c | 0 of 30,800 gets forged |
| Other edits of value, key, version and sequence number, with sums refitted or stripped, and in records of 0.4.1. They met a restart, a running node, a kill of every node, a bare quorum, the switch and a recovery. Gets, batches, exports, the feed, conditions and sets were checked. | All four | 40 of 57 runs gave no wrong answer. 13 showed the first three rows above. In one, a recovery dropped records whose last copy was altered, as it may. Three gave no verdict, as an export waited for a range that rightly refused. |
| After the switch, older members and gateways return, as do folders from before it | 573f8490 | 3,779 gets and as many puts, none stale or lost. Every request through 0.4.1 was refused. |
| Folders that 0.4.1 wrote, through an upgrade and the switch | 417b716e | 13,002 keys, none wrong |
| A node that is put back with its memory: eight kinds of request, a member that is not the orderer, and R = 7 | 236b822c, 9bc19485 | 10 of 10, and 2 of 2 again |
| An unlabelled office of 0.4.1 is upgraded and then labelled, under load | 417b716e | 15,456 requests. No put succeeded on under three hosts, and no key had under three copies. |
| An invitation is revoked while its nodes are off, killed or paused | 417b716e | All its nodes stayed, and three newcomers were refused. None was left off the roll, so `--keep` was not put to the test. |
| Earlier cases on writes, peers, operators, access, quorums and recovery | 573f8490 | 70 of 72. One builds an office with no labels, which now forms no ring. The other is under Leads. |
| Cases on late writes, reverts and recovered ranges | 417b716e | 12 of 12 |

## Recorded loads

Every try was recorded, and checked against promises 1 to 12. None of 228,514 got a wrong answer. The search for one order ended undecided on 2 to 18 keys of a run, which passed only the rules that need no search.

| run | commit | tries | other breaches |
| --- | --- | --- | --- |
| Upgrade, return to 0.4.1, and the switch, under overlapping faults, R = 5 | 236b822c | 33,198 | None |
| The same at R = 3 | 417b716e | 34,103 | None |
| The same at R = 5, across an internet | 9bc19485 | 27,299 | None |
| Pauses, cuts, clocks, old disks and power cuts, R = 5 | 417b716e | 22,955 | None |
| Overlapping faults across an internet, with NATs, R = 7 | 417b716e | 31,859 | 115 answers came late, at a load of 150 |
| The same, with another seed and two thirds of the rate | 9bc19485 | 17,642 | None |
| 24 homes meet each everyday fault in turn | 417b716e | 31,495 | 10 writes failed beside a quorum, 6 of them unknown as their orderer went |
| Joins and leaves alone, across an internet, twice | 417b716e | 29,963 | 27 and 2 tries failed. Beside the second run, 0.4.1 failed 1 of 15,150. |

## Leads

- In the first run of joins and leaves, a new node that had been ready answered `not_joined` for 0.2 s. It did not repeat.
- A join beside a counter that takes 300 keyed writes a second failed 2,289 of them on 573f8490, at a load of 150. As the load fell to 30, 9bc19485 and 0.4.1 ran it side by side, and neither failed one.

## No time

Commits after 9bc19485; edits of memory, tombstones, fences and seals; removed rows; Redis `SCAN` over altered rows; a past member's key with a revoked invitation; and the early purge of graves.
Fourteen earlier cases were left out, as they use releases before 0.4.1, cap a table or are known issues.
