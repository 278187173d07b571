# Independent tests of 0.5.0 and of the first mends for 0.5.1

Seven models that wrote none of the code each tried to break one part, on unchanged programs that ran as separate processes. Three had 0.5.0, and four had the first mends.
They made 37 finds. This entry keeps what they counted and what they left; the fate of a find is in its entry under `bugs/`, or in [the known issues](../../docs/known-issues.md).
The machine was crowded, so nothing here is a figure of speed. Their scripts are not in this repository. What they said of changed tests is [in another entry](second-readings-of-changed-tests.md).

## The core, in 0.5.0

It recorded clients' requests under faults, and checked each record against the promises.

**What held.** Crashes, pauses, cuts, power cuts and churn alone lost no write, and caused no wrong answer.

| what | count |
| --- | --- |
| Recorded loads at 3, 5 and 7 copies. One crossed the emulated internet, and one had values of up to 600 KB. | 14 runs and 555,000 tries. In each, 3 to 117 keys passed only the rules that need no search. |
| Faults in the ten runs with no snapshots | 305 |
| A member put back with its memory, under load | 17 |
| A leave onto a slow or hung disk, and then a second member lost | 6 stagings, 1,742 keys. It did not confirm that the leaver went before the newcomer was in step. |
| An orderer saved as it seals, and put back | 6 stagings. Three then refused gets, so their keys were not read back. |

Two more runs reported late answers, most likely as the harness woke a frozen node; a direct staging did not repeat that. Two crashed the checker, and are not counted.

**Found.** Three losses, each with a snapshot or wrong clocks.

- [A restarted member's report of a fork lost acknowledged writes](../bugs/a-forks-report-lost-the-write.md), in 5 runs of 5. 0.4.1 kept them.
- [The ring forgot a freeze](../bugs/the-ring-forgot-a-pause.md), and a late put undid a newer one, in 13 of 17.
- [So did a put where most clocks ran a fifth slow](../decisions/late-writes-that-are-left.md), in 3 of 3.

**Leads.**

- In rings of 12 to 20, a freeze of 4 s often went unnoticed. No late write landed in 35 tries.
- One run at three copies ended with ranges that wait for `recover`. That fits a stated limit, and was not traced.
- By reading, a late sweep just after a restart may name an honest member.
- Not tried: a range that moves onto nodes that were frozen with the entry node; a break that is over a minute old; gets with an age across a forgotten freeze; altered disks, lanes, hubs, NAT, upgrades, and a folder that runs twice.

## Clients and connectors, in 0.5.0

It checked Redis pipelines, batches, resends and two followers against an exact model, under kills, pauses, cuts and joins. Each key had one writer, and 270 keys were dropped at their first unknown outcome.

**What held.** No acknowledged write was lost.

| what | count |
| --- | --- |
| Runs at 0 to 30 ms, with 3 and 5 copies. One had 135 nodes. | 5, with 88 faults and no wrong answer |
| Redis commands, batch writes and batch gets | About 120,000, 133,000 and 83,000 |
| Batches sent again; changes shown to followers | 2,700; 125,000 |
| Second copies of fenced writes while a gateway starts | 387, all 504 |

**Found.** Nine.

- A wrong answer: [a proxy that adds an age](../bugs/a-proxy-added-an-age.md) got old values past both checks.
- Two false reports: an applied Python write ended in `ValueError` if another thread closed the client; a value too long for its line got "try again" for ever.
- Two hangs: [many questions about one set](../bugs/questions-about-a-set-took-no-turns.md), and [an overtaken get](../bugs/an-overtaken-get-stopped-its-connection.md).
- Four of availability: a long value was sent up to six times; a Python batch never left a read-only node; a step of the clock ended a call; [`changes()` timed out in a ring of 64](../bugs/python-timed-out-a-sound-page.md).

**Leads.**

- One was followed: [an `Increment` past 64 bits had its whole batch refused](../bugs/an-empty-set-refused-its-batch.md).
- From memory, go-redis may resend a pipeline whose first reply starts with `-READONLY`.
- Not tried: slow uplinks at the members; listings or swaps of long values; a 431 with no receipt; ioredis, go-redis, Traefik, Varnish, TLS and HTTP/2 under faults; ports with several threads; lanes.

## The operator's tools, in 0.5.0

It ran `follow`, `revert`, exports, imports and recoveries, under faults and across releases.

| what held | count |
| --- | --- |
| Recorded writes under faults, and then `revert` twice: no honest edit undone, and every key named that it did not put back. Keys that went back to the last archived state were not judged. | 5 runs, 42,194 writes |
| A lone node and a ring of four, moved between 0.4.1 and 0.5.0 seven times each | 18 exports and counts equalled the model |
| `revert` on an archive of 0.4.1 | 1,782 keys undone, and the six with gaps named |
| Imports that 0.4.1 began and 0.5.0 resumed | 3, and none of 150 edits undone |
| Extreme records, by every way out and back in | 15, all exact |
| Recoveries after three of six nodes were lost | 2, and `revert` undid all 500 keys each time |

**Found.** Eight, each in every run.

- Five in `revert`: it [went by the operator's clock](../bugs/revert-went-by-the-operators-clock.md), [kept spam in a second run](../bugs/a-second-revert-kept-spam.md), [hid its prefix](../bugs/revert-hid-its-prefix.md), [lost a quickly replaced value](../bugs/revert-lost-a-quickly-replaced-value.md), and missed [writes that a stopped clock had dated](../bugs/a-stopped-clock-dated-writes.md).
- Two in backups: [an export with no middle](../bugs/an-export-lost-its-middle.md) was restored, and [parts of two backups](../bugs/verify-passed-two-backups.md) passed `verify`.
- [An import crawled beside a cut-off node](../bugs/an-import-fed-a-cut-off-node.md).

**Leads.** Four were followed: [archives had no checksum](../bugs/a-flipped-bit-in-an-archive.md), and [three in files and clocks](../bugs/three-leads-in-files-and-clocks.md). These are left:

- By reading, `set-aside` of a damaged or unmounted store may print nothing, and exit 0.
- Not tried: real power cuts of the machine that exports or follows, and rings of over 14 nodes.

## Files, packages and the Python client, at b7fecaaa

| what held | count |
| --- | --- |
| The clients under random faults | 240 s, no wrong answer |
| Gets with an age after a pause | 61 pauses, none too old |
| Imports of 50,000 lines, stopped and resumed, with edits between | 10, no edit undone |
| Exports of three releases, read by all three with six commands | 324 exit codes as documented |
| A token withdrawn while haproxy or nginx resends | 12 of 12 called unknown |
| A batch of 1.4 MB, held for 39 s | 4 of 4 changed nothing |

So did an export's sum after interruptions, four `erase` at once through links, and apt with a hold, a withdrawal and a server that is down.

**Found.** Four, all in the mends or left by them. d570a16d and d77f2ecf answer them.

- `revert --since` through the machine's own node trusted a clock that was 20 minutes slow, and undid 20 of 20 sound edits.
- Joined parts that lacked one passed if another was there twice.
- A linked store in a read-only folder never mended.
- One key outside a token's prefix stopped a Python batch while a listed node was off.

**Leads.** Four were followed: [a cut list deleted its keys](../bugs/a-cut-list-with-no-marks-deleted-keys.md), a blanked line shut an archive, frozen spares stalled a follower (3dfd27a2), and the changelog gave a command that only prints its usage. These are left:

- An export that has lost both its first and its last line imports with exit 0.
- By reading, systemd may arm `OnActiveSec` again at each `daemon-reload`, so a machine would take several releases a day. It needs a booted systemd.
- By reading, the pin of -1 rests on an `Origin` that the archive chooses.
- Not tried: a resumed `--collect`, indexed archive files behind links, slow uplinks, and a store linked to a mount point.

## Recovery and the switch, at 7ffd6444

Each was run once.

| what held | count |
| --- | --- |
| Recorded loads from 0.5.0 and from 0.4.1, with two switches and two recoveries under faults | 44,000 requests, no wrong answer |
| Old quorums of both releases, behind a cut | Each stopped 2 s after its cut ended. All 150 of their puts were set aside. |
| Caches of 0.5.0, with no stale member | 44 of 44 keys came back |
| Caches of leavers that were killed | 636 values came back, and 114 deleted keys stayed absent |

**Found.** Three.

- A second recovery had former members delete the last copies that the first had passed over.
- Members of 0.4.1 that a closed roll left out were never stopped, and served old records.
- In an upgraded ring, `recover` exited 0 with a stale member's records, and left newer cached ones unserved.

**Leads.**

- Once, a node that no disaster had hit set records aside. That may be the stated cost of a recovery that does not call it.
- `recover` through three shut-out nodes changed nothing, but was let try for a minute. If they are all of a range's former members, it may work, and win once they are upgraded.
- Not tried: a recovery through a node of 0.5.0 beside caches of 0.5.1. The declaration of growth, outgrown ranges and the wait for gateways were only read.

## Erasures, at 7ffd6444

| what held | count |
| --- | --- |
| Erasures with rewrites, under kills, pauses, cuts and joins | 485, with the value in no file. All 400 keys were right at the end. |
| Pipelined set commands against a model; half-closed connections | 130,474; 50 |
| Quickly replaced edits that `revert` put back | 60 of 60 |
| Erasures just after a replacement, with nothing left in the archive | 60 |

**Found.** Eight.

- Three losses of a set-aside last copy: to a replayed order, to one node's altered order, and to an `SREM` of one member.
- A delete of a key that a recovery had lost left its set-aside value.
- Three false reports of `erase`: it skipped a node whose leave was broken off, forgot a holder after 64 later revocations, and called a clean leaver of 0.5.0 away for good.
- `revert` lost 22 of 60 quickly replaced edits beside an erasure, which its stated limit did not cover.

It also read the changes to the promises' limits, and found several that had grown: on one node's power over ranges, on pauses, on set-aside records, on unsigned recoveries, and on orders that were called off. A cache may now stay without bound, which promise 3 does not except.

**Leads.**

- A replayed order against cached or loose last copies of a range with no quorum.
- A node whose clock is two days ahead refuses every missed order.
- A farewell that a node of 0.5.0 relays may lose `has_left`.
- After a restart, all kept orders count as just heard, which may stall a copy on a slow line for 600 s.
- Only read: doubtful times, imports beside cut-off nodes, and wipes in a cramped store.

## The core's changes, at 7ffd6444

| what held | count |
| --- | --- |
| One member's altered row: a made-up recovery, its fellows' runs, and their counts | 3,240 requests right, and no fellow blank |
| A recorded load, upgrading from 0.5.0 through the switch | 30,011 tries and 22 faults, no breach |
| One with freezes, slews, steps of the clock and an old disk | 41,811 tries and 19 faults, no wrong answer. One range waited for `recover`, within a stated limit. |
| Bursts of 50 to 110 joins | No request failed through an upgraded node |

**Found.** Two, both new in the mends.

- After a change of the authority's key, a recovered range's old members answered for up to a second through a node that had heard of the recovery. The simulator told every node of a new key at once, so it could not show that.
- In a mixed ring, nodes of 0.5.0 could not find keys for up to a minute during a burst of joins.

**Leads.**

- One newcomer in over 1,000 exited with "Address already in use". By reading, nothing waits for its scout's socket to close before the second bind.
- A member with a made-up recovery refuses its own clients, while `status` has no problem and `check` exits 0.
- Fellows that noted a disk under 0.5.0 have no sums. If they are upgraded while it is off, they can no longer show it to be old.
- Not tried: any ring with 0.4.1; the switch after a recovery by 0.5.0; altered rows of erasures; a staged freeze for 93f670d2; the pause of 86842156 across an internet.
