# An owner kept its host's second seat

**Found by** reading the plan's tests, and then a search of 144 staged stories in the simulator, of which two showed it.

**How it showed.** At R = 6 two members gave the owner no answer, though the ring heard them. A third came back on the owner's host. Gets were served, and puts were refused for as long as the two stayed so.

**Cause.** [Writes wait](a-quorum-on-one-host.md) while a host has two seats. If both have the records the first on the ring stays, and an owner can't drop itself. It hands over instead, but not while a member is missing,
as the heir would count that member's grace anew.

It is rare because the returning member is mostly [dropped before it is swept](the-wrong-member-of-a-host-was-dropped.md). Here the quorum needed it.

**Fix.** An owner that is not due a seat hands over at once while writes wait for that reason, as a leaving one does.

**Cost.** A dead member may then keep its seat for up to 6 s more.

**Test.** `an_owner_that_is_one_too_many_on_its_host_*` in crates/sim/tests/old_disks.rs.
