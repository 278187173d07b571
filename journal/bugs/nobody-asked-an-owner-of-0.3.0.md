# Nobody asked a reverted owner of 0.3.0

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** a review of the limits, and shown in the simulator. The limit excuses such an owner only beside a quorum of its own release.

**How it showed.** An owner of 0.3.0 was put back with its memory. Its two upgraded members let it create a key again, and confirmed a listing without that key.

**Cause.** Rule 23 is kept by the owner, and that release has no such rule. Its writes have no pedigree or postmark, and its pulses came up to 3 s later.

**Fix.** An upgraded member holds such an owner's writes and sweeps until it has answered a new question with a pulse that has not gone back (`rollback/elder_owners.rs`).
It asks once more a quarter of a second later, to learn of the batch that has them. Each answer to that owner's heartbeats follows a pulse, which ends its run if it lacks a batch.

**Cost.** One more round trip for each write under an owner of 0.3.0, where its quorum needs an upgraded member.

**Tests.** `mixed_rosters::an_old_owner_*`.

**What stays within the limit.** That release tells only its whole seconds and its count of batches, and ends its run only for a lag of over 3 s or a missing batch. If it is put back by less, and
syncs as many batches as it forgot before it is asked, neither gives it away. Its sequence numbers don't either: [gaps are the rule, and late packets carry low ones](../decisions/a-state-replaces-only-its-ancestors.md#options).
