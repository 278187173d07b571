# A step of the wall clock beside a dead minority stopped a range

**Found by** an independent recorded load. One of three nodes died, a survivor's clock was set 5 s ahead, and the range refused for good.

**Cause.** A leap of 2 to 30 s ended the run, and a longer one needed two peers to vouch. A bare majority with a restarted member is no quorum.

**Fix.** Every leap is put to the fellows, and the node waits for all of them or for a second. Its own elapsed time is now compared in milliseconds, so
whole seconds in a pulse suffice: a fellow whose clock leads by half the leap (1 to 3 s) ends the run. One voucher will do. A voucher whose own clock
is in doubt counts only if every fellow has answered, or two machines that were restored together would clear each other.

Pulses no longer wait in the send budget, where a request could overtake one.

**What is left.** A voucher whose steady clock stood still for as long, and whose wall clock has not been set, misleads a node that reaches nobody else.
That has no fix. Take seats A, B and C. In one world B is frozen with both clocks, A and C save a put, and A is put back to the moment of that freeze, with its wall clock set right. B thaws, and C is cut off.
In the other nobody is frozen or put back: C dies at that moment, and A's wall clock is stepped. A and B have the same memory, disks and clocks in both, and hear only each other. In the second they are
a quorum that never restarted, so promise 9 has them serve, and to refuse was this very bug. So they serve in the first.
A machine that is frozen while its node is also stopped can't be told from a stop. Nothing inside it differs, so only the wall clock or a peer can show it.

**Tests.** `a_step_of_the_wall_clock_*`, `a_short_leap_*` and `two_nodes_whose_clocks_leap_together_*` in `crates/sim/tests/snapshots.rs`. Seeds now leap
and revert from 2 s up.
