# A member that was given a dead member's address stopped writes

**Found by** an independent test of peers, on real processes.

**How it showed.** Of three machines without labels one died, and the others took writes. One restarted with the dead one's address.
Every put then got `too_few_hosts`.

**Cause.** The owner counted hosts by the dead member's last record.

**Fix.** An excused seat's address is not counted against writes. It has no vote, so no write rests on where it is. Its machine ID and
label still count. Until it is excused, 20 s after its death, writes are refused: it might be alive at that address, and vote.

**Test.** `a_member_that_is_given_the_dead_ones_address_goes_on_taking_writes` in `crates/sim/tests/dead_members.rs`.
