# Asking fewer members

## The problem

A get asked all seven members, and all seven sent the value. At Tidewell's load the median node sent 19.4 KB/s and met 1,160
addresses in 30 s. Reports were half of its bytes: 9.5 KB/s, before headers. [Asking a majority](one-round-trip.md) had been tried
and was slow, but it picked members blindly. Positions now say which are near.

## The roofline

A datagram has 62 bytes of headers and 10 of lineage. A read is 46 bytes, a report about 75, and a record 530.

| for one request | datagrams | bytes |
| --- | --- | --- |
| A get of a bare quorum, with one record | 8 | 1,600 |
| With a spare, which hides one loss | 10 | 1,850 |
| All seven, with seven records | 14 | 5,570 |
| A write, with receipts | 21 | about 6,500 |

Three gets with a spare, 0.4 writes and 1 KB of upkeep come to 9.2 KB/s for the mean node.

## What was built

- A get asks the nearest quorum, one spare, and any member within a tenth of the quorum's round trip.
- A member that is late, by a seventh of its round trip and 20 ms, is replaced by the next. A near member's loss is thus made
  good before the far ones have answered.
- One member sends the record if the second nearest could still beat the farthest after that wait. Otherwise two do.
- A reader whose nearest member is over half as far as its quorum asks all seven, and three for the record. Such readers are the
  tail, and have no time for a second try. A flat network falls under this rule too.
- The first sign of disagreement, or of a restarted member, brings in the rest.
- If any member's distance is unknown, all are asked for everything, as before.

## Runs

All are simulated, one run each, with `ringkeep-sim scale --nodes 20000 --records 100000 --churn none` for 4 or 5 s, and with
the old transport's 200-byte introductions. `d417470` switches the options by environment variables.

| | cold gets, `wan.json` | [measured cities](placement.md) | median bytes a second |
| --- | --- | --- | --- |
| All seven (`K_ALL=1`) | 131, 247 ms | 142, 316 | 19,400 |
| A quorum and a spare | 130, 247 | 143, 324 | 11,600 |
| The same, but far readers ask all | 130, 247 | 143, 319 | 12,100 |

On measured cities, positions sometimes put a member of the true quorum sixth. That is the 8 ms, and why far readers ask all.

## What it costs

Two silent members among five now cost a second round trip, where seven hid three. With no faults that is under 0.1% of gets.
Just after an owner's death, one loss is enough. `scale --nodes 1000 --seconds 15 --warm-up 8 --kill 20 --churn none`, seeds 0 to 2,
gets of quiet keys in the dead owners' ranges:

| | p99 | longest |
| --- | --- | --- |
| Asking all, in ring order (`720acaf`) | 317, 314, 318 ms | 475, 529, 542 |
| At first | 386, 331, 349 | 988, 684, 544 |
| Now | 326, 298, 316 | 471, 706, 399 |

A log of each slow get showed two faults of ours. A get that had proved a version without its bytes asked two holders, which had
moved on, and then waited out a timeout for a quorum to prove what they sent; it now asks all. And two absences with different
stamps passed for agreement, though they prove nothing together.

The target of 400 ms is missed. What remains is a dead member and a loss together, and gets that meet the seal, which takes a
second round trip. Asking all seven would cure only the first.

Later logs showed a third cause, which gave the longest gets, of 700 ms and more. A new owner's repairs leave each member with another floor for a second, and an absent key's stamps each stand alone.
Six different ones prove nothing, so its gets wait for the next pass or for the owner. That is not mended.

## Newcomers without their copies

A newcomer reports the epoch's first stamp, and the members that have been swept a later one, so its report can't show that anything was chosen. With three newcomers a get
needed all four others, and each lost packet cost a timeout. With a dead member besides, it needed the owner to write the key again: a round trip to find that out, one to the owner and one from there to a quorum.

| option | verdict |
| --- | --- |
| The entry node asks the owner as soon as reports show that none is to spare | Was built first. The three trips stay, and real processes had a p99 of 560 to 800 ms. |
| A member says that a record has not changed since the epoch began, which proves it chosen | One trip, but a new rule of safety, and no help for absent keys. Not built. |
| **The owner writes the key again when it is read, and newcomers report again when they take it** | A trip and a half, once for each key, and no rule changes. The entry node knows nothing of it. |

Simulated p99 of gets on `wan.json`, over the six seeds of `gets_stay_quick_while_members_stop_faster_than_they_are_copied`:

| members stopped | the entry node asks | the owner writes |
| --- | --- | --- |
| 2 | 311 to 430 ms | 297 to 431 |
| 3 | 491 to 651 | 298 to 411 |
| 4 | 575 to 808 | 270 to 383 |

On real processes with that network emulated, ten runs had a p99 of 224 to 611 ms with three stopped, and 252 to 462 with four.

## Why not leases

The nearest member is about 35 ms away, and a quorum 130. A member with a lease could answer alone.

- **The answer would rest on clocks.** A lease ends by its holder's clock. Volunteers' machines are suspended and restored from
  snapshots, and one that wakes believing its lease good serves an overwritten value. The promises hold under wrong clocks.
- **Writes would pay.** Each would wait for all seven holders instead of four, so the farthest member and every lost packet would
  set its time. When a holder dies, which happens to a thousand nodes an hour, its ranges take no writes until the lease ends.
- **The tail gains less than the median.** Placement keeps members away from remote regions, so the slowest readers' nearest
  member is often 130 ms away or more.
- **Renewals cost bytes at rest,** for each of a node's seven seats, and the more the shorter the lease.

This was reasoned, and not built.

## The worst node's addresses

Over 30 s at 20,000 nodes, the median node now meets 895 addresses, and the worst 3,769, where the target is 3,000. We took the worst for a member whose keys
are each too cool for hubs. But calling keys hot from 68 reads a second in all gave 3,740, and from 72 in all and 8 of one key 3,721, so the thresholds
were left. On measured cities five nodes were over 3,000, of which one was a hub. The cause was not found.
