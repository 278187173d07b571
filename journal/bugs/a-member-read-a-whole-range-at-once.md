# A member read a whole range at once

**Found by** an independent test of disks.

**How it showed.** A node missed the deletion of 600 values of 200 KB. On overlayfs it then never caught up. On ext4, with longer values, it took 654 MiB.

**Cause.** The orderer sized a span by its own graves. The member read all that *it* had there before it compared anything, which was more than the store keeps of what it has fetched.

**Fix.** A member that has over eight sketches' worth in a span answers any sweep from its index, and orderers of 0.5.0 divide the span on that answer too. It does not answer a request for a listing, as part of one would hide keys. An orderer no longer sends all its records to a member that has few but longer ones. Pulls were bounded by the puller's own rows already.

**Test.** `a_member_that_missed_the_deletion_of_long_values_reads_few_at_once`.
