# The disk's owner paces its background work

## The problem

Rule 25 has a run hash all that it holds. The *orderer* sized and paced that, by [a window](../bugs/hashing-a-range-held-requests-up.md) that knew only the round trip.
It was too wide for a cold disk under seven orderers, and too narrow for a disk with slow syncs. Purges, trimming and the pass over all rows each had a timer that knew nothing of the disk.
An independent test with 700,000 records a node showed five bugs of that one kind: [a cold start](../bugs/a-cold-start-failed-requests.md), [a sync for each span](../bugs/a-restart-waited-for-a-sync-for-each-span.md),
[an unbounded read](../bugs/a-member-read-a-whole-range-at-once.md), [a full member](../bugs/a-full-member-never-matched.md) and [a purge](../bugs/a-purge-passed-for-a-dead-disk.md).

## The design

1. **One gate** in the core's `Disk`, at the node that does the reading. [The manual](../../docs/internals/storage.md#background-work) has its bounds. The orderer's window is a fixed 32, and protects nobody.
2. **Less work.** After a power cut a member decoded each row six times: to check its bucket against the index, and twice for each of the survey and the sweep, as a message was first warmed and then handled, and once more in the pass over all rows. An orderer also read its range for each member.
   Now one scan serves the index's check and the handler, and the survey's hash is kept for the sweep.
3. **Fewer seeks.** A span lies in every run of the store, and a scan begins with reads of 4 KiB. A chore's fetch has whole MiB read ahead.
4. **Comparing writes nothing.** Notes that are due are dropped from reads, and their rows are written again later, if there is room.

## Options

None of the others was built. The verdicts are by reasoning.

| option | verdict |
| --- | --- |
| Chores only while no request reads the disk | On a cold disk under load they would starve, and hashing is what warms the cache for requests. One read of sixteen is theirs. |
| Priorities in the driver's queue of fetches | They don't reach the device's queue, or the protocol's thread, and the simulator would not run them. |
| One line for all orderers, in order of arrival | One orderer's 32 spans would outlast the others' timeouts. With turns, each has an answer in every round, and that restarts its timers. |
| `Lags` reports the wait | It also lengthens the wait before a member counts as silent, by up to 16 s. A hash instead has up to a second more, by its span's size. |
| A window of eight | With commits of 80 ms, that is about 27 MB/s for a range. |
| Answer a hash with no write, and raise the floor once | A new message, and a second pass under writes. Sharing syncs does as well. |
| Let a full member write its trimmed rows | A cramped store merges everything at each 64th of garbage, so 100 MB would cost 6 GB of writes. |
| Gather a long listing in steps | A member that has far more than the orderer reckoned with just stays silent. If it is needed, the next bid has its summary. |
| Hash on other threads | Not needed to meet the targets. |
| No timers at all | Nobody waits for a purge, trimming or the pass over all rows. At the gate's pace they would take most of a core, so their gaps stay as ceilings. |

The scrub stays outside the gate, on the store's own thread, at 2 MB/s. So does an erasure, which an operator waits for.

## What it costs

- A hash is of the moment at which it was sent. A write that overtakes it in a member's line makes it differ, and costs a sketch.
- The gate allows 200 spans a second, which is 100 to 150 MB/s. A quicker machine could do more.
- A purge takes at most a third of a slow disk's time, and so lasts longer.
- A sweep by hash has one more optional field, which 0.5.0 skips.
- Memory: about 30 bytes for each record that is trimmed and not yet written, and 100 for each span's hash.
- A restart still reads the whole store, since promise 13 needs that. At 20 GB that is minutes, which promise 8's 30 s don't allow for.

## Figures

Real nodes of the test profile, on three cores of a machine whose load was 60 to 380. The first column is the independent test's, of 0.5.0. The four changes were not timed apart.

| case | before | after |
| --- | --- | --- |
| A power cut of seven nodes with 700,000 records and seeks of 8 ms: requests that failed | Up to half, for a minute | None, in three runs |
| Their longest wait from 15 s on, where it was 0.4 s before the cut | Seconds, for up to two minutes | 1.1, 1.0 and 1.5 s. The median was 0.14 s, as before. |
| 800 MB and syncs of 40 ms: in step after a restart | Over 45 s | 10 and 9 s |
| Missed deletes of long values, on overlayfs | Never in step | 8 and 10 s, with 113 and 103 MiB |
| A full member: records copied after a restart | 33 to 37 MB, and never in step | None, in two runs |
| A card of 10 MB/s drops 300,000 records | A sync of 15 to 18 s, and every seat lost | No seat lost, in two runs. In the first, the longest sync took 2 s. |
| A found seal of a million records | 40 to 55 s of refusals | None, in two runs |

In the simulator, a member read 9,376 rows in one millisecond after a power cut, and had 119 reads waiting for its disk. The tests now allow 1,280 and 4.

## Not tried

A cap of 256 MiB of memory, a slow processor and real capped links, with full ranges. Nor was `internet-import` traced at full size, or the time to read that 800 MB store measured.
A freeze still begins a new run, which is hashed again. Its orderers are spared their reading, by the hashes that they keep.
One of four runs of `internet-handoff-kill-sender` on the last build refused two requests that had waited for their own node. Three such rings then shared three cores.
