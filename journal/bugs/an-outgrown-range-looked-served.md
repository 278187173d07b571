# A range that the ring had outgrown looked served

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The authority signed that no range has under three seats, while one still had. That range refused every request for good. `check` said to wait, and `recover` exited 0 with nothing to do.

**Cause.** Orderers and entry nodes refuse such a roster. The status, the census and the agent knew only whether its members were a quorum, and one of one is.

**Fix.** A node reports a range as having no quorum if `Config::has_outgrown` says so, which is the test that serving uses. The census then finds it lost, on any release. The agent takes its quorum for an intact majority, so `recover --intact` seats it on three hosts.
It still refuses if another copy rules that roster out, as the true members' do for one that an edit made up.

An only copy that restarts after the raise is blank, as before. It then takes a plain `recover`, which keeps all of its records.

**Considered.** The census could have judged rosters by their size. But the holder must be the agent, and one of 0.5.0 would decline the order, so the holder has to be upgraded either way.

**Test.** `ranges_that_the_ring_has_outgrown_are_lost_and_are_recovered_whole`, in the simulator. Both of the real rings that showed the bug were then freed by `recover`.

**Cost.** None.
