# A leave missed a roster behind a cut

- **Found by:** An independent test of recovery, on real processes.
- **How it showed:** `leave` on a node with an emptied disk succeeded while a range behind a cut still named it, if many nodes had joined during the cut.
- **Cause:** The clearance stopped at the first range with more than a window of hosts before the leaver, and the emptied disk had no seat to show.
- **Fix:** A store notes that it follows another, if it starts empty in a member's folder or is found to be old. Such a node asks the ranges of 64 nodes before it leaves. On real processes, the leave now waits.
- **Tried first:** Every leaver asked the whole ring. That mends it too, but one range that is down would hold back every leave in a ring of any size.
  Then only such a node asked the whole ring. A reading found that among 20,000 nodes it would send some hundreds of thousands of messages, outlast the command's patience, and wait for any lost range anywhere.
- **Cost:** One optional field in the store. That node's leave waits for any of those ranges that has no quorum. Among 16 nodes it took 6.6 s, and a plain one 7.0.
- **Not covered:** A disk that was lost under an earlier build, or an old one that nothing gives away, has no such note. Nor is a range asked once more than 64 nodes have joined in between,
  which `known_issue_an_emptied_leaver_misses_a_roster_*` shows.
- **Test:** `an_emptied_leaver_waits_for_a_far_roster_behind_a_cut`, in crates/sim/tests/lost_disks.rs.
