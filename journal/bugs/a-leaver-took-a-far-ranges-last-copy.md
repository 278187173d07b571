# A leaver took a far range's last copy

**Found by** an independent test of the first mends, on real processes.

**How it showed.** A ring of three grew to 30, and a range lost its members. `check` listed the one cache that had its records, 19 places on. `leave` on that node exited 0, its owner deleted the folder, and `recover` started the range empty.

**Cause.** Since [a recovery reads caches](a-recovery-ignored-caches.md), a spare copy can be the last. The purge and the cache's eviction ask the range first. A leave asked only the ranges near enough to have seated the node.

**Fix.** A node leaves only once it has no spare row. When its seats have gone, all its loose rows are due at once, and its cache is going anyway. So they go by the one path that asks their range, and that sets aside what a recovery has passed over.
Asking without deleting would be quicker. But an answer would grow old while the leave waited for another range, and passed-over rows would need a second path.

**Test.** `a_leave_waits_while_a_far_range_of_which_it_has_a_spare_copy_has_no_quorum`.

**Cost.** A leaver deletes its records before it goes, at up to 25,000 a second, and asks each range that it has rows of. Any such range with no quorum holds it back, and its log names that.
It asks at most eight ranges a second. In one simulated ring that had just grown from 3 nodes to 303, two founders' leaves took 43 and 41 s, where they had taken 6. Two later nodes' took 6 s either way.
A node that has cached over 1,000 ranges thus outlasts the two minutes for which `leave` follows one that is held up. The command then exits 2, and the node goes on.
