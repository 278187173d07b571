# An owner that was put back with its memory undoes a write that had been read

**Open.** No fix has been tried, and it has not been shown on real processes.

**Found by** a campaign of the simulator: seed 20270107831716, on 7877d7b.

**How it shows.** In a roster of three, the owner sends a put, which both other members take. It is then put back, with its memory, to 0.14 s before, and runs on unheard.
A copy of its folder later starts, and becomes the owner. Five gets had returned the put's value. The next write is applied over the value before it.

**What the trace shows.** Both members answer the new owner's fetch with the put, at stamp `e3r1s0#…7690`. The owner keeps its own older value all the same, and sweeps it onto them.

**Likely cause.** `Recall` takes the highest stamp, and trusts that one ballot never stamps two histories. The reverted run still held that ballot, and its serials ran on past the put's.
A sweep of its own disk would then have raised its floor above the put. That stamp was not looked at. This is K2's hole, reached through the disk and not through a vote.

**To try.** A stamp that only the ballot's own holder has proves nothing against a quorum of the others. Stage the story first, and model-check it.

**Test.** `known_issue_seed_in_which_a_reverted_owner_undoes_a_write`, in crates/sim/tests/known_issues.rs.
