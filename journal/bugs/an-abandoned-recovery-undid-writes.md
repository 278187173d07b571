# A recovery that did not end had already undone writes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A listed copy went off during `recover`, which exited 4 and said that it had left the range alone. The missing members came back intact.
Up to 2,611 of 12,000 keys then had older values, deleted keys were back, and nothing was set aside.

**Cause.** Before its seal, a recovery stored each key's newest state as a plain write under its own ballot, and swept the survivors under it too. It had read no quorum,
yet those stamps outranked the missing members' writes. The next owner took them for the newest, and nothing showed that a recovery had been there.

**Fix.** A recovery that may lose writes puts its ballot on nothing but its seal. Until then each state keeps the stamp that it came with (`store_unchosen`), and nobody is swept.
An owner that finds the seal finishes it, and sets aside all that it replaces, as it did before.

**The same mistake elsewhere.** A second recovery passes over the first one's seal, and took what that had sealed over a returning member's writes. It now sets those aside.

**The fix was not whole.** An independent test of it lost 2,627 of 3,356 writes again, with nothing set aside. The only sealed member came back a moment late, so the new owner's promises showed no seal.
The owner then fetched keys from every member, that one too, and the seal's floor outranked the rest. A member now says in each `Fetched` that it has a recovery's seal, in a new optional field, and an owner that found no seal takes that for silence.
To count it as a hollow member's vote would be wrong, as it may be the one member of that quorum that had a write. Owners of 0.2.0 still read it.

**Three more faults** followed from that seal, and have their own files: [a write voided it and left its floor](a-write-voided-a-recoverys-seal.md),
[it stopped the members that returned](an-abandoned-seal-stopped-a-quorum.md), and [`--intact` finished it](an-intact-recovery-finished-a-lossy-one.md).

**Weighed and left.** Making each survivor blank first. The returning members might then be no quorum, and a second recovery reads blank members too.

**Not model-checked.** The model has no recoveries.

**Cost.** A survivor is sealed part by part as it is copied to, and members that return and hear it finish those parts.
Their later writes are then set aside. No format changes. An agent of 0.2.0 takes no orders.

**Tests.** crates/sim/tests/long_shots/abandoned.rs.

**Since then** [recovery has been rebuilt](../decisions/draft-then-decide.md), and seals no survivor.
