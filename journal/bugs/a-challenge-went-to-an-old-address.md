# A challenge went to an owner's old address

**Found by** seed 41005433 at 96663eed, where a range was not in its place in time. No answer was wrong.

**Cause.** An owner's address changed while it ran. Two members took a late packet from its old address for a sign of lost time, and held its writes and sweeps until it should answer a challenge.
They sent that to the old address. A seal that needed one of them took 23 s, which is over two verdicts' lives. Release 0.4.0 has no challenges.

**Fix.** A challenge goes to the address of the latest write that it holds up. Only that run's answer counts, as before, so no rule changed.

**Test.** `a_challenge_goes_to_the_address_of_the_latest_write`, in crates/core/src/replica/rollback/challenges.rs, fails without it.
