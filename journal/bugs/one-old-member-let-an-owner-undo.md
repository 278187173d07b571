# Beside one member of 0.3.0, a reverted owner overwrote acknowledged writes

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** an independent test of mixed rings, on real processes.

**How it showed.** Two of three hosts were upgraded. An owner was saved with its memory, eight keys were created, and it was put back. A second `If-None-Match: *` got 201 too, and replaced the values.

**Cause.** One seat of 0.3.0 turns [pedigrees](../decisions/pedigrees.md) off for its roster, so nobody judged the owner.

| option | verdict |
| --- | --- |
| Attach pedigrees anyway, for the upgraded members | The old member still takes the write, and is a quorum with the owner. Gets prove it before anyone objects. |
| Count no old vote until an upgraded one has come | The same: gets ask members, and not the owner. |
| **Have the upgraded members audit the owner before it applies or sends anything** | Chosen. It needs no format, and a refused write is certainly not applied. |

**Fix.** Rule 23 (`replica/owner/claim/vetting.rs`). In a roster with neither trails nor pedigrees, each write and each step of a sweep or a seal waits for a round of heartbeats that began after it was due.
Every upgraded member must answer, or have been silent for 0.6 s and two timeouts. The answers are checked against the owner's [logbook](../decisions/an-owner-remembers-what-it-sent.md).
The logbook's model already shows what this rests on: a member whose answer passes holds nothing that the owner's copy lacks.

**Cost.** While a roster mixes releases, a write takes one more round trip, to the farthest upgraded member. The first write after such a member's death waits about 0.7 s.

**Tests.** `long_shots/mixed_rosters.rs`. Simulated nodes that stand for 0.3.0 used to say what they had been sent, which that release can't, and so hid this bug.

**What is left.** The old member [now audits too](a-remembered-silence-skipped-the-audit.md), for when no upgraded one can. The snapshot may have caught an answer that had been sent and not yet read: the writes that waited for it then go ahead again.
