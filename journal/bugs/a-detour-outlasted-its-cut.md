# A detour outlasted its cut

**Found by** the simulator, and listed as a known issue with no cause.

**How it showed.** After a cut between two nodes had healed, 50 puts took over an eighth more packets than before it, in 44 seeds of 200.

**Cause,** by a trace. The receiver of a relayed message tells its sender whether the direct path works, at most every 250 ms. A "no" from the cut's last moments held the "yes" back for that long.

**Fix.** A "yes" that follows a "no" goes at once. None of the 200 seeds misses now.

**Test.** `a_detour_ends_once_the_direct_path_works_again` allowed 56 misses in 200, and now allows none.

**Cost.** At most one more short message in 250 ms for each pair of nodes.
