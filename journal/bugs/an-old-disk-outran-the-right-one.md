# An old disk discredited the right one

**Found by** the fault suite's `disk-old-beside-blank`, which was then given 160 more writes. An independent reading of the tests put that down as a fault of the product.

An operator starts the wrong backup, the range refuses, and the right disk is put back. `recover --intact` then refused, as peers took that disk for old.

**Cause.** A disk's progress counted every batch, and a run with no quorum still syncs its boot, peers and position.

**Fix.** Only batches that change a key, a roster, a floor or a fence count. Counting every change of a slot was not enough: a member raises its promises on hearsay.

**Tests.** That scenario in its first form, and `an_old_disk_that_ran_without_a_quorum_does_not_discredit_the_right_one` in `crates/sim/tests/lost_disks.rs`.
