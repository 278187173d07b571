# An owner that was put back with its memory undid a write that had been read

**Fixed where the other members are a quorum without it. [Trails](../decisions/a-state-replaces-only-its-ancestors.md) later mended the rest.** It has not been shown on real processes.

**Found by** a campaign of the simulator: seed 20270107831716, on 7877d7b.

**How it showed.** In a roster of three, the owner sent a put, which both other members took. It was then put back, with its memory, to 0.14 s before, and ran on unheard.
A copy of its folder later started, and became the owner. Five gets had returned the put's value. The next write was applied over the value before it.

**Cause.** Rule 1 takes an old disk for one that only lacks things. The reverted run still held its ballot, and its serials ran on past the put's. Its next sweep reached only its
own disk, and raised the floor there above the put. `Recall` takes the highest stamp. In the seed, that disk gains a batch 5 s after the snapshot; the staged story watches the floor rise.
The simulator undoes what a run in quarantine does to its disk, but not in a copy of its folder, which is why only one seed showed it. That gap was left, as a real disk keeps such changes.

**The same mistake elsewhere.**

- A get took two stamps of one version together, so the former owner and a laggard outvoted the member whose put lay between them.
- An owner that finds a seal reads every promiser, the former owner too. The model checker found this twice: once for its own seal, and, after a first fix, for a seal that it had forgotten.

**Fix.** Rule 21, in `rules/{recall,promises,proof}.rs`. It only picks among quorums that were already enough, so it costs no message or wait, and changes no format.

**What it gives up.** If instead a *fresh* member was put back unnoticed, and the third lags, the former owner's copy used to save the write when it was among the replies. Those two
were already a quorum that answered without it, which the promises leave out.

**Where the quorum needs the former owner.** That is so if another member has restarted too, if a seat is excused, or in a roster of two or four. Its higher stamp may then be a true write that
an old disk lost, so it must count. But a timer was enough to make that stamp, for every key of the range. Now a routine sweep reaches the owner's own disk only once another member has answered it,
with the same stamp as before. That is one order of delivery among those that the model checker tries, so no rule changes. The owner's floor and tombstones follow a round trip later.

**Still open.** The reverted run can stamp a key by taking a conditional write to it, and a range by sealing it or by a ballot's first sweep. A recovery reads that too.
The promises leave this out, as neither a clock nor a peer gave the node away. No rule on the stored state can mend it, since these two stories leave the same disks:

| story | owner | A | B, restarted | right answer |
| --- | --- | --- | --- | --- |
| The key is put, and then deleted on a condition that holds. The owner and B acknowledge that. B goes back by that one write. | absent, #9 | value, #7 | value, #7 | absent |
| The absent key is put. The owner goes back, and unheard takes a write whose condition fails, which writes the absence again. | absent, #9 | value, #7 | value, #7 | the value |

The first has one old disk, which is promised to be survived.

**Weighed and not built.**

- Refusing both. The same disks are left by any power cut in which a write had reached only the owner. Each would need `recover`.
- Ranking a former owner's key by its cell's stamp and not its floor. That does nothing for absent keys, or for writes.
- Having the owner's disk take every write second too. Each write would wait for two syncs in turn, and the owner's copy would no longer be the tip that rule 12 rests on.

**Tests.** crates/sim/tests/reverted_owners.rs: `…_that_the_quorum_needs_sweeps_no_write_away`. The model's `reverted-owner` scenarios.
