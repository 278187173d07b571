# The heir settles a write

## Problem

Under kills, restarts and power cuts, 15 of 17 failed requests in a recorded load were conditional writes that ended unknown. Each had gone to an orderer that
died, and had then failed its condition at the heir. The entry node held that answer back, because the dead orderer's disk might have the write, and
[a recovery could bring it back](../bugs/a-recovery-revives-a-void-attempt.md).

## Decision

A failed condition is a result like any other. The heir notes it in the key's trail, and a quorum syncs that note. Any other attempt then meets the note, or the birth floor that it
leaves, so the range never applies the write. Only a recovery from the dead orderer's disk can, and that loses the rival's acknowledged write as well: it is outside promise 1 already.

"Not applied" (503) is different. It needs no quorum, and so still waits until every attempt has been refused. No disk then has the write.

| option | why not |
| --- | --- |
| Keep "unknown" | It fails requests at every death, to protect one answer in a recovery that may lose any. |
| Let the heir answer from memory, with no note | An orderer's state that descends from the chosen one may yet be chosen, as beside one old disk (`Recall::undone_by`). The model shows the write taking effect after its 412. |
| Have the heir turn a write that it can't begin into a 503, by a note | A recovery could bring that back, and clients send a 503 again without a key. |

The rule is the table in `rules/ending.rs`. `crates/model/src/endings.rs` explores it with the real `apply`: three orderers, two rival writes and two births, in 1.07 million states.
It fails without the note, without the wait before a refusal, and without the wait before a new birth.

A conditional write now also goes to the likely heir as early as any other, since its answer no longer waits for that heir's refusal.

## Figures

`no_conditional_write_fails_as_its_orderer_dies`: 12 seeds of 12 nodes across an internet, with 40 writes a second to five keys whose orderer crashes.

| | failed, of 2,400 |
| --- | --- |
| Before | 137, all unknown |
| After | 0 |

The fault suite's strict runs used to excuse an unknown conditional write that had a rival. They now excuse none.

## Dates in a merge

After one cut, 17 keys, idle ones too, went on refusing fresh idempotency keys with `cannot_tell`. The guess was that short-lived orderers lose their dates.
By reading, a merge does. `Dates::join` kept only one side's samples, each lowered to what the other had closed at that very age. An orderer that has just taken over has one sample a span, the
`past` from its promises. If the other span's was a moment younger, the result was zero, and a span with no date above its horizon takes no tag for 40 s or more.
The join now keeps both sides' ages. A unit test shows the loss. The recorded run was not repeated, so that this was its cause is likely but not shown.
