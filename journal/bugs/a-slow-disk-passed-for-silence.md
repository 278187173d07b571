# A slow disk passed for silence

- **Found by:** An independent test of copies, on real processes.
- **How it showed:** Beside an owner whose syncs took 1.5 s, a dead member was never replaced. Beside a member whose syncs took 5 s, another's restart stopped all puts to the range for good.
- **Cause:** An owner waited for answers by round trips alone, and answers wait for up to two syncs. After 0.6 s the member was silent. Its late answer put it out of step, and the new sweep delayed the next answer.
  Sweeps were sent again under new tags before any answer could come. Over 4 s, the claim was given up too, and each new ballot cost another sync. So no quorum was ever ready for a seal.
- **Fix:** A member whose answer must wait says at once how long answers have lately waited, if that is over 0.25 s (`replica/lags.rs`). The owner adds twice that, up to 16 s, to each of those waits.
  It adds nothing for a member that the ring holds dead, or that has closed, as one does after a sync of 8 s. Rule 23 keeps its short wait, or every write of a mixed roster would wait for the slow disk. No vote is counted otherwise than before.
- **Weighed:** Answering heartbeats ahead of the sync would have mended one wait of five, and weakened rule 4. Replacing slow members sooner fails where all disks are slow, or no host is free.
- **Cost:** A new message, which earlier releases skip: an owner or a slow member of those has the bug still. A seal that needs the slow disk holds requests for up to two of its syncs.
- **Tests:** `a_dead_member_is_replaced_beside_a_slow_disk` and `a_restarted_member_is_seated_again_beside_a_slow_disk`, in crates/sim/tests/slow_disks.rs, at sync times from 0.4 to 7.5 s.
