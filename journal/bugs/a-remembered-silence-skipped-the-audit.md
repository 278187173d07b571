# A remembered silence skipped the audit

**Found by** an independent test of [rule 23](one-old-member-let-an-owner-undo.md), on real processes. Release 0.4.0 loses the writes too.

**How it showed.** In a roster with one member of 0.3.0, the other upgraded member was stalled as the owner's memory was saved. Keys were created, the owner was put back, and second creations got 201.

**Cause.** An owner does not wait for a silent auditor, and that silence came back with its memory. The member of 0.3.0 had the writes, and was never asked.

| option | verdict |
| --- | --- |
| Give a silent member a short wait in each round | Every write would pay it beside a dead member, and one that is a little slower would still be missed. |
| Read each key from the old member first | It does nothing for sweeps, seals and listings. |
| **Have the old member audit too** | Chosen. It can't say what it was sent, but it remembers the most batches that a pulse has shown it, and tells whoever asks. |

**Fix.** An owner sends such a member a pulse for each batch that it syncs, and a question with each round (`rollback/elders.rs`). The member's answer to the heartbeat counts only behind its pulse.
Every round in such a roster now needs a quorum of answers that passed, whoever is thought silent. A member that has restarted can't say, and no longer counts.
So the writes are lost only if those that missed them are a quorum with the owner, which is the limit as 0.4.0 stated it. The words "a member of 0.3.0 counts as having missed it" are gone from the promises.

An owner that a postmark has put in doubt had the same fault. Its [inquiry](an-owners-own-vote-told-nobody.md) now asks every member for an audit.

**Cost.** Only in rosters with a member of 0.3.0: three small packets more to and from each such member for a round and its batch. An owner whose other members all run 0.3.0 now takes the second round trip too.

**Tests.** `mixed_rosters::the_old_member_alone_*` and `an_upgraded_member_that_has_restarted_*`.

**What is left.** A count of batches is all that 0.3.0 keeps. It shows nothing if the pulse for each forgotten batch was lost, or if the owner syncs as many others before any packet of that member's reaches it.
The upgraded members' audit then has to do.
