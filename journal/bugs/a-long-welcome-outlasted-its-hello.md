# A ring with many notices admitted nobody over a slow line

**Found by** following [a lead](../figures/bounds-that-had-no-run.md) that had been tried only on loopback.

**Cause.** A welcome brings every notice, about 2 MB at their cap, and the whole hello had 5 s. So a join needed over 3 Mbit/s, and each try began afresh.

**Fix.** Each 64 KiB of the reply has 5 s, which takes about 100 kbit/s. The seed allows as long in all, and still closes the connection first if others need its place. A seed of an earlier release gives up as before.

**Test.** `a_welcome_with_many_notices_may_take_its_time_on_a_slow_line`, in crates/net/tests/transport/membership.rs. It slows only the newcomer's side.
