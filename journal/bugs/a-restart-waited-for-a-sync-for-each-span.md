# A restart waited for a sync for each span

**Found by** an independent test of disks.

**How it showed.** A node with 500 MB and syncs of 40 ms had its seats back after 63 s, with its disk and processor idle. With 0.4.1 it took 1 s.

**Cause.** On one network a single span was under way. Its answer raises a floor, and so waited for a commit.

**Fix.** [The gate](../decisions/one-gate-for-background-work.md) protects the member, so the orderer keeps 32 spans under way, and they share syncs.

**Test.** `a_restarted_member_waits_for_no_sync_for_each_span`.
