# An independent test of edited rosters, and of the limits

A tester that wrote none of the fixes read each change of the core from dad103ed to a2261305, ran real processes in the dev profile, and staged edits in the simulator.
Most had four cores of a machine whose load was 80 to 300 on 32. The runs of e9a1285d were of a release build, on 16 cores at a load of about 60. So the runs say nothing of speed, and little of failed requests.

## What failed

Each began with an edit of one stopped member's slots. The first came from reading, and showed on real processes. A table of 20 edits in the simulator, which takes 2 s, found most of the rest.

| edit | result | state at e9a1285d |
| --- | --- | --- |
| The roster's epoch, and no record | All 200 puts that the member had missed were undone on all seven, and `check` passed. With values edited too, they spread, and `check` named the honest nodes. 0.4.1 loses the puts too. | [Mended](../decisions/a-roster-needs-a-second-word.md), and seen to hold on real processes |
| A successor that never was, or a seal into one seat | The range stopped for good, or went to that one disk. | Mended |
| The round of the promise and floor, and then a power cut | An acknowledged put was undone, at R = 3, 5 and 7. | [Mended](../bugs/a-raised-round-undid-a-put.md) |
| A roster of one that calls itself a recovery's | Puts were undone, and forgeries served. | Mended |
| Seven seats cut to three, with those three behind a cut | A stale get. It outlasted the first mend, as the report set the quorum's size. | Mended |
| A later epoch, beside an emptied member | The emptied member was its second word, and the ring did not settle. | Mended |
| A roster of one, cut off with nodes that hold nothing of it | It grew onto them. After the cut, a put was undone on every node. | **Open** |
| A fence | Ranges stayed a copy short, or stopped. | Open, with no wrong answer |

The other mends have stories, but this test did not run them again. Removed rows, made-up tombstones, excused seats and raised ticks gave no wrong answer.

These gave none either, and have no test. Removed rows, and a full roster with a made-up recovery, name nobody as altered, and the latter's member is never seated again. A raised sequence number in a floor can make a sound orderer restart.

## What held

| test | commit | count |
| --- | --- | --- |
| The [earlier test's](an-independent-test-of-0.5.0s-first-fixes.md) four edits | 07b5dbaf | 4 of 4 |
| 8,000 altered records among 12 nodes across an internet, with `import --if-absent`, churn and a revocation | 7dde4892 | 0 of 17,600 gets forged |
| The same with 30,000 records, with and without that import | e9a1285d | 0 of 30,800 |
| The edited epoch, alone and with values | cb062cc5, e9a1285d | 4 of 4 |
| How soon `check` names that member, with plain edits, every hash, and made-up writes | cb062cc5 | 1.0, 1.3 and 2.5 s after its start |
| A node that is put back with its memory | 7dde4892, cb062cc5 | 8 of 8 |
| Late writes, through pauses, restarts and slow clocks | cb062cc5 | 4 of 4 |

## Recorded loads

Every try was recorded, and checked against promises 1 to 12. None got a wrong answer. The search for one order ended undecided on 2 to 5 keys of a run, and on 90 and 27 of 140 in the last two upgrades. Those passed only the rules that need no search.

| run | commit | tries | other breaches |
| --- | --- | --- | --- |
| Overlapping faults across an internet, with NATs, R = 7 | 07b5dbaf | 20,433 | None |
| An upgrade from 0.4.1, a return to it, and the switch, under overlapping faults, R = 5 | 7dde4892 | 37,057 | None |
| Overlapping faults on one network, R = 5 | cb062cc5 | 22,699 | None |
| Overlapping faults across an internet, with NATs, R = 7 | e9a1285d | 24,711 | None |
| Pauses, cuts, clocks, lost and old disks and power cuts, R = 5 | e9a1285d | 88,258 | None |
| The upgrade, under overlapping faults of every kind, R = 5 | e9a1285d | 382,111 | One range was left with a damaged, a wiped and three restarted members. It refused, as the limits say, so the switch was refused too, and 23 keys could not be read back. Why the damaged member had no vote 26 s later was not traced. |
| The upgrade and the switch, under faults that lose no disk | e9a1285d | 94,937 | None |
| 24 homes meet each everyday fault in turn | e9a1285d | 95,774 | 20 writes failed beside a quorum |
| Joins and leaves alone, across an internet | e9a1285d | 25,306 | 7 tries were refused, against promise 9. Not traced. |

## Limits that were said to have no fix

These are arguments. Nothing here was built or measured.

| limit | verdict |
| --- | --- |
| A state that one restarted disk alone has, and a made-up write with a plausible stamp | A choice of cost. Each run could draw a key that never reaches its disk, and sign its writes and sweeps with their stamps. A stopped disk could then make up neither. Only a lone state's signature need be checked. |
| A tie of two restarted members | It stands for the key's value. But both agree on its name and version, so the rest of the range could be listed and mended. |
| Damaged stores that stay | Mostly needless. Only a recovery after the damage can have lost their records, and set-aside records could be copied out. |
| A retirement that is not stored | A node could suspend the key on hearing of it, and take it for final only from the log. That ends the split, though a thief can still store his own first. |
| Nodes that are off while their invitation is revoked | If admissions were stored, the roll could be signed from them, and not from a walk. |
| Two equal freezes, one after the other | A choice of cost. A write could lose its unchecked time, or ask the time first. The Redis port's deadline of 4 s is shorter than such a freeze. |

## Changed tests

Every changed judge and fault test was read. One had become weaker: no real process opened its lanes under racing writes. It does again.

## Leads

- A wiped member vouches for the time again once it is seated. A member that waits 5 s to break the time may count it. No late write was staged.
- A made-up seal into a roster of one that does not serve is believed, since 0.3.0 left such seals. That was not run.
