# The fuzzer's ring ran up to sixteen times too slow

`rosters_come_to_rest_after_any_false_host_label` began to fail, with three roster changes in its last 5 s.

**Trace.** They were the merges after the script's own leave, which ended at 16 s where the window opens at 15. With no false label it ended at 13 s, and in 0.3.0 at 9 s. The first guess, that the new
sweeps kept members out of step, was wrong: every owner had been in step for seconds. The leaver simply announced itself seldom. The harness fired timers only every 200 ms, so each node took itself to be
short of processor time and slowed its own clock.

**Change.** The harness now fires timers every 50 ms. The requests, the 15 s, the 5 s and the limit of none are the same. The leave, begun at 6 s, ends at 6.4. The 5 s that are watched are now 5 s of the protocol's time,
so they show more.
