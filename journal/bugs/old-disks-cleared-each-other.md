# Old disks cleared each other before the good ones answered

**Found by** an independent test of quorums. Five of seven members were restored from backups, and the other two were 200 ms away. The five
undid 200 of 200 acknowledged writes on all seven. A second test showed the same when each machine's network came up 3 s after its node.

**Cause.** A restarted member's inquiry ended with any majority, and old disks counted in it. One that heard nobody cleared the node. Word that
came later blanked only seats that were not fresh, and by then the five had seated each other.

**Fix.**
- An inquiry waits for every fellow, or for its whole second. It opens again when a fellow is first heard, until the node is seated again.
- A run that is found old after it was seated marks its seats blank, syncs that, and ends. A seat can't be blank for the run that it names, and
  a new run needs no change in owners, of any release.
- A pulse says where its run began, so an old disk can't outrun the evidence. A member sets its records aside before it gives way to a roster,
  sealed without it, that seats such a run.

Five old disks that hear only each other still serve until the first good member is in reach. They see just what they would after a power cut
with two members dead, when they must serve.

**Wrong turns.** Ending the run on any late word stopped the original of a copied folder, as the copy's progress looks the same. So only word from a
fellow that has yet to clear this run counts. Saving fellows' progress in batches of its own made an old disk beside an excused seat stop its range
more often, and was taken out.

**Cost.** A restart beside a dead member, or one of the first 0.2.0, votes 1 s later. Pulses have two more fields, which 0.2.0 skips.

**Tests.** `old_disks_*` in `crates/sim/tests/old_disks.rs`.
