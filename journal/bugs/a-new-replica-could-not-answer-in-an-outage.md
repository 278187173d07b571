# A new replica could not answer in an outage

**Found by** an independent test of requests, on real processes.

**How it showed.** A range was read with an age, and then not for 70 s. A member died, and was replaced. When the other two died, the new member refused a get that allowed a day, though it had run all along.
At 5% churn an hour, most of a quiet range's members are new within a day.

**Cause.** A member has a state only from a vouch that it heard as a member. Vouches end a minute after the last such get, and a copy brings none.

**Fix.** A member whose state is from an earlier roster says so when it gets a beat. The orderer then vouches for 3 s, once every member that answers is in step.
The members ask, since the orderer may be the newcomer. An orderer of 0.5.0 takes that for an ordinary wish.

**Test.** `a_member_that_was_seated_after_the_last_read_answers_in_an_outage`, in `crates/sim/tests/ages.rs`. It also demands that the vouches end.

**Cost.** Three vouches for each change of members, in a range that has a state. Each renews the state, so a range whose members change daily keeps one for good, within the same 8 MiB.

**Not mended.** States are in memory, so they end with a run. A node whose wall clock is stepped by over 2 s while no fellow can clear it begins a new one, and then has none. `known_issue_a_last_replica_whose_clock_is_stepped_answers_no_get_that_allows_an_age` shows that.
