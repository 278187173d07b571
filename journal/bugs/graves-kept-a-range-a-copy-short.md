# Graves kept a range a copy short

**Found by** an independent test on real processes. A job put and deleted 250,000 keys of 900 bytes, which left 20 kB of records. One of three nodes died, and its replacement had a cap of 256 MiB.
It declined some ranges, which stayed at two copies. Its `status` said that it held 9 KiB and used 188 MB.

**Cause.** Graves went early only while a member was at its cap. A node that declines a range is no member of it, and a full member is not yet at its cap.

**Fix.** An owner also purges graves after a minute once, for 20 s, a node that the range belongs on has been full, or a closed one has had no heir. `status` and `ring` show the room that they take.

**Wrong at first.** Only closed *members* counted. On real processes the newcomer filled up past full to closed, and the ranges that it had declined then saw no cause to purge.

| rejected | why |
| --- | --- |
| Purge whenever any candidate is full | A follower that misses a grave reads its whole span again. In a large ring some candidate is nearly always full, and a few graves free nothing. So they must take a sixteenth of the range, and 1 MiB. |
| Purge as soon as a node is closed | Every leave closes one. |
| Copy a range without its graves | Members compare digests that count them, and a resent delete is known by its grave. |

**Too slow at first.** The same test then still waited three minutes. A range purged at most 32 graves every 50 ms, so 100,000 took 156 s.
While graves keep a range from a node, it now purges a whole bucket as soon as the last has its quorum. It still yields to a full line and a busy disk. Beside a spent member it keeps the slow pace, since tombstones come out of that member's reserve.

**Tests.** `many_graves_keep_a_range_from_its_third_copy_hardly_longer_than_a_few`, `graves_that_keep_a_range_from_its_third_copy_are_purged` and `a_full_member_has_its_graves_purged_*`, in `crates/sim/tests/room.rs`.
