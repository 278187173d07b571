# A few hung reads stopped puts of an owner's other keys

**Found by** an independent test of storage, on real processes with a FUSE disk.

**How it showed.** Reads of 32 KiB of one table hung. Puts of that owner's other keys then ended unknown, or were refused, and `status` showed no problem.

**Cause.** The hung reads held all 16 threads that fetch, and only a slow sync counted as a stalled disk.

**Fix.** The disk is also stalled once 16 fetches are under way and none has ended for 8 s. Those 8 s, and a sync's, are now on the driver's clock: on the protocol's, a starved node took up to 128 s.

**Weighed and left.** Calling one hung read a stall would close a node that can serve every other key, and with one copy nobody else could.

**Cost.** A node that is so starved that a sync takes 8 s hands its ranges over.

**Test.** `an_owner_whose_reads_all_hang_hands_its_range_over_until_one_ends` (sim, `slow_disks.rs`).
