# A leave missed a roster behind a cut

- **Found by:** An independent test of recovery, on real processes.
- **How it showed:** `leave` on a node with an emptied disk succeeded while a range behind a cut still named it, if many nodes had joined during the cut.
- **Cause:** The clearance stopped at the first range with more than a window of hosts before the leaver, and the emptied disk had no seat to show.
- **Fix:** A store notes that it follows another, if it starts empty in a member's folder or is found to be old. Such a node asks every range before it leaves. On real processes, the leave now waits.
- **Rejected:** Every leaver asks the whole ring. One range that is down would then hold back every leave in a ring of any size.
- **Tried first:** Release 0.4.1 asked the ranges of 64 nodes, as a reading had found that a whole ring of 20,000 takes some hundreds of thousands of messages. With 80 joins in between, the leave succeeded again.
  No bound is safe: an emptied disk can't say how small the ring once was, and only a range's own quorum can say whom it names.
- **Cost:** One optional field in the store. That node's leave waits for any range that has no quorum. A far range is asked through its first successor, which names the seats, so it takes about 8 questions where it took 18.
  Among 20,000 nodes that is 160,000 questions and some minutes, by calculation. The command waits, as it counts only time in which one range holds the leave up.
- **Not covered:** A disk that was lost under 0.2.0, or an old one that nothing gives away, has no such note. The range then replaces the leaver as it would a dead member. It loses no copy by that which it had not lost with the disk.
- **Test:** `an_emptied_leaver_waits_for_*`, in crates/sim/tests/lost_disks.rs.
