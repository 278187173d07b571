# One host could acknowledge a write by itself

**Found by** an independent test of quorums. Three of five members came to share a host, acknowledged 20 puts, and lost them with it. At R = 2 a join did the same.

**Cause.** Quorums count seats, and writes needed only three hosts somewhere in the roster.

**Fix.** Writes wait while one of several hosts has two seats. They wait, and are not refused, since a join at R = 2 passes through that state.
The owner drops one of the two at once, where it used to keep both until a newcomer had the records.

**A first fix fell short.** It stopped writes only if one host had most seats. With two of five on one host, two hosts of four still acknowledged a write.

**Weighed and left.** Counting hosts in each write's quorum. The entry node's receipts, a seal and a read-back all acknowledge writes too, and each would need the count.

A write that begins before the owner has the moved member's new record is as one from before the move. Those are on whichever disks had them, and only the copy mends that.

**Cost.** The range is a seat short until a newcomer has its copy. If fewer than three copies in reach would stay, it takes no writes until a member returns or is replaced.

**Tests.** `two_hosts_of_four_acknowledge_no_write`, `writes_wait_for_no_copy_*` and `members_that_come_to_share_a_host_*` in `crates/sim/tests/old_disks.rs`,
the model's `pair-grows-on-one-host` and `two-of-five-on-one-host`, and the seeds' check of promise 2.
