# Independent tests after the changes for speed

Three tests ran stock processes of e030977b, on a crowded machine. Their causes came from reading.

## Finds

| kind | what happened | where it stands |
| --- | --- | --- |
| Loss | Failing swaps had `GETDEL`s' values dropped. | [Mended](../bugs/failed-swaps-took-the-room-for-old-values.md) |
| Loss, three ways | `recover` passed on the smaller side of a cut: on emptied nodes, on one host with many nodes, and with `--intact`. | Mended: it counts no sides, and [asks who is gone](../../docs/recovering.md). |
| Wrong answer | A node that restarted beside a thawed member gave too old an answer. | [Mended](../bugs/a-starter-took-a-thawed-members-time.md) |
| False report | `erase` forgot a holder whose neighbours were revoked in turn. | Mended |
| Crash | A newcomer found its own port taken. | [Mended](../bugs/a-newcomer-found-its-own-port-taken.md) |
| Availability, two ways | Uploads and replies that moved were cut off. | [Mended](../bugs/moving-connections-were-closed-as-hoarders.md) |
| Hang | HTTP readers of one set held all other clients up. | [Mended](../bugs/http-readers-of-a-set-took-no-turns.md) |
| Availability | An idle node refuses a part of a pipeline of long gets. | Open, as `a_pipeline_of_long_gets`. No mend was tried. |
| Availability | After a plain join at 2% loss, a hot key refused fresh idempotency keys for 40 s. | See `a_missed_bursts_notes`, in the known issues. |

## What held

| what | count |
| --- | --- |
| Recorded loads through busy gateways, checked against every promise | 5 runs, 492,000 tries, 190 faults |
| Hot keys under faults | 12 runs, 5.4 million answers, 268 faults |
| Loads with upgrades, the switch, recoveries and revocations | 4 runs, 158,000 requests |
| Redis commands, increments, scans and followers, checked by invariants | 5 runs, 557,000 commands, 101 faults |
| Folders, exports, archives and invitations of 0.4.1 and 0.5.0 | All opened whole |
| The 21 known cases of losses and of one node's power, and five variants | Each held, in one run |

The checkers of the second and fourth rows were not tried on planted errors. In the third, some nodes set rows aside for a reason that was not traced.

## Leads

- A gateway used 220 s of processor time in five minutes beside a range with no quorum. Its lanes may spin.
- 1,000 connections that edit one large set had 31% of other keys' requests refused, in a ring of three.
- `delete --from` takes a lone CR for a line's end, as `import` does. For the key `a\rb` it deleted `a` and `b`.
- `ringkeep get MISSING | ringkeep put KEY` stores an empty value.
- One token's 65,536 write IDs give way by their fences, so a flood from clients with long timeouts may fail the token's others.
- Not tried: memory snapshots under open lanes, ages across a recovery, and archives with indexes of earlier releases.

## Tests of the mends

Two more tests read the mends and tried them, at 9dbe523a and e6c9c9b2. All five finds are mended, and those mends have had no test of this kind.

| kind | what happened |
| --- | --- |
| Loss | `recover --gone` took the true names of nodes that had left, from survivors that had been off, and undid the ring's writes. |
| Wrong answer, twice | Each of [two mends of ages](../bugs/a-starter-took-a-thawed-members-time.md) left a way. |
| False report, twice | `erase` forgot a holder while a range had no quorum, and in a ring that was never calm. |

| what held | count |
| --- | --- |
| Batch items, each with a true status | 257,000, under 28 faults |
| Swaps under short memory | 106,000 |
| Recorded loads, with power cuts at changes of roster, wrong clocks, altered disks, and an upgrade from 0.5.0 through the switch | 221,000 tries |
| Power cuts with one altered disk | 12; no acknowledged put was lost or altered |

**One recorded load with three copies served altered bytes,** after a power cut with one altered disk. In a staging, only puts that were unanswered at the cut came back altered, which is the known issue of made-up writes. That load's record was not kept, so this is not confirmed for it.
In four of the twelve cuts one or two keys stayed refused, as the limit on restarted members that disagree allows. By reading, waiting bundles skip the check for a withdrawn token.
