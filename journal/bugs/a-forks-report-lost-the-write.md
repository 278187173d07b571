# A restarted member's report lost the write that it had

**Found by** reading, and shown by an independent test on real processes in 4 of 4 runs. Release 0.4.1 kept the writes.

**How it showed.** Of three members, one missed four acknowledged puts. The second restarted, and the orderer was put back by half a second with its memory. The keys went back to their old values, and `check` named the member that had the puts.

**Cause.** An edit of a stopped disk can make up a write, which looks like one that the orderer has forgotten. So 0.5.0 answered a restarted member's report of a fork with a new bid, and no longer ended the orderer's run.
The orderer stayed fresh, and with the laggard it was a quorum.

**Fix.** The orderer [puts a hallmark on what it proposes](../decisions/an-orderer-knows-its-own-writes.md), and the report shows it. A true one ends the run, as in 0.4.1. The range then needs the member's disk, and takes the puts from it.

The orderer may have overwritten the key with the laggard before it hears the member. One of two acknowledged writes is then lost, which is a stated limit. The member used to be named for that too.
It is now named only if that run of the orderer lives on, and otherwise keeps the record among those that are set aside.

**Model.** It needed no change. Its orderer may restart or bid again at any time, and the hallmark only chooses between the two. It has no execution in which the laggards are a quorum with a reverted orderer, so it can't show the gain.

**Cost.** 5 bytes in each record that is written, on the wire and on the disk, and one hash at the orderer. 0.5.0 skips the field, so there is no switch, and the fix holds where the orderer and that member run 0.5.1.

**Tests.** The test on real processes passed twice. `a_restarted_members_report_saves_the_put_that_its_orderer_forgot` and the next in `reverted_orderers.rs`. `made_up_writes_on_one_disk_end_no_fellows_run_and_give_way` fails if any hallmark passes.
