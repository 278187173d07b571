# One host could acknowledge a write by itself

**Found by** an independent test of quorums. Three of five members came to share a host, acknowledged 20 puts, and lost them with it. At R = 2 a join did the same.

**Cause.** Quorums count seats, and writes needed only three hosts somewhere in the roster.

**Fix.** Writes wait while one of several hosts has a majority of the seats. They wait, and are not refused, since a join at R = 2 passes through that state.

Writes from before a node was moved are on whichever disks had them, and no rule can change that until the copy is made.

**Cost.** Such a range takes no writes until a doubled member is replaced.

**Tests.** `members_that_come_to_share_a_host_*` in `crates/sim/tests/old_disks.rs`, the model's `pair-grows-on-one-host`, and the seeds' check of promise 2.
