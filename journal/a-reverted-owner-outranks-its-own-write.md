# An owner that was put back with its memory undid a write that had been read

**Fixed where the other members are a quorum without it. Open where they are not.** It has not been shown on real processes.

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

**Still open.** The quorum needs the former owner if another member has restarted too, if a seat is excused, or in a roster of two or four. Its higher stamp may then be a true write that
an old disk lost, and the stamps are the same in both cases. A recovery reads it too. Its cell's own stamp would tell the two apart, but not for an absent key, whose tombstone a sweep removes.
To try: have an owner raise its own floor only once another member has. That would leave the writes that it applies while unheard.

**Tests.** crates/sim/tests/reverted_owners.rs, where the open case is `known_issue_a_reverted_owner_that_the_quorum_needs_undoes_a_write`; the model's `reverted-owner` scenarios.
