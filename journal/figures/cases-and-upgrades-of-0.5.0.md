# The independent cases, and upgrades to 0.5.0

The runs are of a release build of 7c793066, with real processes on a shared machine, unless they name another. None lost a write or gave a wrong answer.
They found one regression, which is mended: [hashing a range held requests up](../bugs/hashing-a-range-held-requests-up.md), at the switch and after each restart.

## The independent cases

Each is a script that showed one fault in an earlier release.

| cases | result |
| --- | --- |
| 282 | Hold as written. Five of them first failed or timed out at a load average of over 300, and held on cores of their own. One first lacked a Python package. |
| 5 | Mixed a ring with 0.3.0, which is now refused. They hold with 0.4.1 in its place. |
| 11 | Their set-ups no longer fit. Adapted copies, with the same verdicts, hold. |
| 6 | Do not hold. |

Those that failed at 0.4.1 are all among the 282.

| does not hold | why |
| --- | --- |
| An emptied disk beside an excused seat | [A known issue](../../docs/known-issues.md): the range refuses. |
| A member that dies during a copy still counts | The same |
| A starved node answers after its deadline | The same |
| A script writes and closes at once on a busy node | The same: its writes are refused. |
| A Redis client that resends by itself | A stated limit |
| A repair over real TCP | It misses its time, as 0.4.1 mostly does. Against targets of 29 to 37 s, 0.4.1 took 42, 28 and 47 s, 7c793066 took 39 and 33 s, and the build with paced hashing 34, 54 and 36 s. No request failed. It has no row among the known issues, and was not traced. |

| adapted | what had changed | the copy |
| --- | --- | --- |
| Four on the switch of 0.4.0: its guard, a bystander, and two with old gateways | That release is refused. | Begins on 0.4.1, and requires 0.5.0. |
| An office ring that a gateway visits | Private addresses part no hosts. | Passes `--host`, as the changelog says. |
| An ISBN index of 0.3.0 | The example reads no text entries. | Takes the changelog's step. |
| The example's edit whose reply is lost | The Python client keeps its connections. | Drops the reply to a put that is not a connection's first request. |
| A laptop that sleeps during an import | The import is sorted and quicker, and ended before the sleep. | Begins the sleep at the fourth batch. |
| A seed's name that gains an IPv6 address | It ran `check` at once. A range now waits 4 s before it moves onto a newcomer. | Waits for `check`, which took 3 s in four runs, and no time on 0.4.1. |
| Every member is renumbered | Eight of ten nodes were a whole ring 1 s after the name was right, and it went on without the other two. | Waits for all ten, within the same two minutes. |
| A sector that hangs | No table had the keys after 7 s. Why they come later was not traced. | Waits for the table. |

Not run: the case on the Debian package's prompts, and one that needs a changed build of 0.4.1.

## Upgrades under load

A ring of 0.4.1 and its gateway take the changelog's steps, a node at a time. Clients use HTTP, batches, Redis, sets, counters, idempotency keys, listings and the feed, and every try is checked.
"Failed" leaves out the tries through the node that was restarting.

| ring | tries | wrong | failed |
| --- | --- | --- | --- |
| 9 nodes, 7 copies | 58,378 | 0 | 0 |
| 5 nodes, 3 copies | 42,635 | 0 | 0 |
| 10 nodes, of which two stay on 0.4.1 until they are shut out, and then return upgraded | 83,728 | 0 | 0 |
| 9 nodes on `wan.json`, three behind NAT | 28,079 | 0 | 1: a write that had been answered, sent again after 97 s with a fence of 4 s, was refused. Not traced. |
| 9 nodes, with one fault at a time | 78,117 | 0 | None that the promises forbid |
| 9 nodes, with 32 overlapping faults and joins | 86,400 | 0 | The same |
| 9 nodes with 200,000 more records | 76,143 | 0 | About 1,900, at the switch: the regression. |
| 9 nodes, starved of processor time | 54,832 | 0 | About 120 |
| The first again, on 20fb1b70 | 59,162 | 0 | 0 |
| With 200,000 more records, on 20fb1b70 | 75,118 | 0 | 0 |

Both runs with 200,000 records also fail the check that every follower catches up within 45 s: twelve, which read the whole ring through one Python process, did not. A ring of 0.4.1 with no upgrade fails it too.
On 20fb1b70, three nodes with 600,000 records passed the switch with no request over 0.12 s, 0.4.1's data opened whole, and an erasure beside a paused follower left no value.

| feature | before the switch, through a node of either release | after it |
| --- | --- | --- |
| Gets that allow an age | Plain gets | From copies, and none was older than its `Age` |
| `import` and `export`, by either release's command | Every record, exit 0 | The same |
| `erase` | Exits 2, names the release or the switch, and deletes nothing | Erases |

## What earlier releases made

Each release ran four nodes with about 3,000 records, some binary, and with sets where it has them. Two nodes were killed and two stopped, and all started on 0.5.0.

| release | disk format | folders, with an ETag | invitation, before and after the switch | exports, each restored into an empty ring | archive |
| --- | --- | --- | --- | --- | --- |
| 0.1.0, 720acafe | 1 | Whole | Admits | Plain, gzip, piped, in parts: whole | |
| 0.2.0, a18be245 | 2 | Whole | Admits | Those, zstd, and a chain of changes that 0.5.0 went on with: whole | |
| 0.3.0, 2b071f94 | 2 | Whole | Admits | The same | |
| 0.4.0, 39513486 | 3 | Whole | Admits | The same | `history`, `follow`, `revert` and `erase` work. |
| 0.4.1, 030ce414 | 3 | Whole | Admits | The same | The same |

Three commands did their work and exited 4: the import of 0.1.0's first part, which has no manifest; an undo file of 0.2.0 or 0.3.0, whose deleted keys need `--if-absent`; and a `revert` to just after
0.4.0 began its archive, which [can't date its first reading](../bugs/an-older-archive-was-always-in-doubt.md).

The formats that are new in 0.5.0 are disk format 4 (1902f7ea) and manifest format 2 (196dc74d). The changelog names both commits.

## Repeated after the last mends

On e7ec634e, once each:

| run | result |
| --- | --- |
| The 71 cases on imports, late writes, resent writes, seals, old disks and salvage | All hold. One first lacked a Python package, and one is the adapted copy above. |
| 9 nodes upgrade from 0.4.1 under load, and pass the switch | 58,681 tries. None was wrong, and none failed but through the node that was restarting. |
| Folders, invitations, exports and archives of 0.4.1, and of dd6c6bf5 | Whole |

On 21a0a6b1, which has the last fixes, ten of those cases hold again, the folders are whole, and the upgrade had no wrong answer in 58,782 tries.

## The whole fault suite

All 128 scenarios ran at full size on eight cores: 99 on dd6c6bf5, and 29 on 24e7418c. With the second runs they made over 15 million requests and 47,000 range moves. **None lost a write or gave a wrong answer, and the suite does not pass.**
They ran in groups, and after the first 22 with their rings in memory, as other work made the disk's syncs take up to 2.6 s. 104 passed at once.

| first failure | scenarios | a second run |
| --- | --- | --- |
| On that disk, or with all eight cores full | `marathon-restarts`, `feed-crowded`, `line-bloated`, `address-other-ring`, `internet-relays-die`, `internet-disk-altered`, and `replace-all` and `address-new` with their twins | Passes |
| The same | `handoff-cut-link` | Fails with the cores full again, and a third passes. |
| The same | `handoff-kill-receiver`, its twin, `handoff-freeze-sender`, `handoff-freeze-receiver` and `internet-marathon-restarts` | **Fails:** 111, 3, 1, 31 and 1 requests were refused, of about 300,000 each. |
| The same | `internet-join-storm`, `internet-upgrade-switch`, `internet-handoff-narrow` | The first had none. The others pass. |
| A known issue | `internet-cut-half`, with 1 request; `internet-retries-narrow`, with 10; `internet-bare-quorum`, with 46 | The first **fails,** with 19. The others had none. |
| One entry node refused 466 requests in 4 s, while 100,000 keys were loaded. | `internet-handoff-joiner-dies` | Passes |
| The scenario broke a stated limit: it restarted one of three members 0.65 s after it had killed another. | `import` | Passes, once it waits between the two. |

Second runs were on 24e7418c or later, with the cores 60 to 90% busy, and none was traced. Beside them `internet-import`, which had passed, **failed** on e7ec634e: 151 requests were refused while it exported and deleted its 144,000 keys.

## The model's long scenarios

57 of the 58 ran to their end, with 210 million states in all, and all are safe. They ran on the rules of dd6c6bf5 or earlier, before a get was proved in one pass.
`heard-fork-withdrawn-seal-and-rival` had not ended after two hours of spare processor time. A 59th was `fork-of-five` under another name, as their equal counts of states showed.
