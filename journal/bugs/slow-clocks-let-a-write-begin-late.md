# Slow clocks outvoted the right one, and a write began late

**Found by** an independent test on real processes. The clocks of a gateway and of two of three members ran 20% slow, and a held put undid a newer one in 3 of 3 runs.

**Cause.** The ring's time is that of most hosts. The right clock stepped back at every poll, and what it gave up was forgotten. So a write's 10 s lasted 12.5.

**Fix.** A member [tells its fellows of its steps back](../decisions/a-members-retreats-count.md), and an orderer takes them off the time of the writes that had arrived by then. The entry node, the orderer and that member all need 0.5.1.

**Tests.** `slow_clocks_on_all_hosts_but_one_begin_no_write_late`, which was a known issue, now at rates down to 15%. `context/ring_clock/retreats.rs` tries every rate from 12% up, with three gaps between polls and eight phases.

On real processes, with the same clocks as the finder's, 5 and 12 of 12 held puts undid newer ones before the fix, and none in three runs after it.

**Cost.** Nothing for a write that leaves its node within 0.1 s, and 3 to 4 bytes for a later one. No message while clocks agree. Beside a member whose clock runs fast, a write that is over 1 s old has only the time that this clock gives it.

**What is left.** If no member's clock is right, or the orderer does not hear the one that is, nothing shows that time has passed (`known_issue_slow_clocks_on_every_host_*`).
That breaks promise 4, so it is a known issue. It was first written down as a limit, though [one rule that needs no right clock](../decisions/a-members-retreats-count.md) is left to try.
