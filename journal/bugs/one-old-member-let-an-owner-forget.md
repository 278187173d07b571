# Beside one member of 0.3.0, a reverted owner read without the writes that it forgot

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** an independent test of mixed rings, on real processes.

**How it showed.** An owner was put back with its memory, and the other upgraded member was 0.1 s slow. A listing left out an acknowledged key, and a batch of gets gave 404.

**Cause.** A round of heartbeats confirmed the owner's copy with the first quorum. A member of 0.3.0 can't say what it was sent, and its answer counted.

**Fix.** In such a roster the round also waits for the upgraded members, as [writes now do](one-old-member-let-an-owner-undo.md).

**Cost.** There a listing or a batch waits for the farthest upgraded member, and once for about 0.7 s when one dies.

**Test.** `mixed_rosters::it_lists_no_page_without_the_key`.
