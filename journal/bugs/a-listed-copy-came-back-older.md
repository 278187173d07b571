# A listed copy came back older

**Found by** reading, after [an emptied member](a-recovery-went-on-without-an-emptied-member.md) had been mended. The simulator then showed it.

**How it showed.** The operator agreed to a recovery from a member's copy. That member restarted on a backup, and the recovery went on from the backup.

**Cause.** Plans were compared by node IDs and by who was full. Only the runs of copies that were not members were checked at the roll call.

**Fix.** A status tells its disk's life and count of batches, and a plan has them for every copy, with its run. No order is made if a life has changed or a count has fallen, and the agent takes no other run.
That covers a hollow member that is emptied too. A plain restart costs one more walk.

**Cost.** Two optional fields. A node of 0.4.0 tells no progress, so only the earlier checks apply to it.

**Tests.** `a_listed_member_that_returns_on_an_older_disk_*` and `the_only_listed_member_may_restart_*`.
