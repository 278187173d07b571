# A copy missed a key that was made again

**Found by** seed 47004905 of 0.4.1: "a join or a leave left a range with fewer copies".

**Trace.** The judge watches keys that it takes for quiet. A crush deleted one at 105 s, and its grave was purged at 128 s. A newcomer read its copy at 132.13 s.
A second delete reached the source 40 ms later, and left a new grave. The newcomer was seated at 133.8 s, so six of seven seats had the row until its sweep.

**No bug of the store.** Every key that is written during a copy is in that state. The newcomer is hollow, a majority of the seats has every record, and the member that made way keeps its copy until the newcomer has been swept.
So there are as many copies, and as many losses are survived. `a_key_that_is_made_during_a_copy_survives_as_many_losses_*` holds the sweep back, counts the copies, and destroys the largest minority. It does so at a join and at a leave, and where only a bare majority took the put.

**The judge** had excused a grave that a majority had purged, but not one that was made afterwards. It now stops watching a key when a member purges its grave, and excuses nothing else. The seed then passes, on the same history.

| rejected | why |
| --- | --- |
| Send the newcomer each write while it copies | An eighth copy of every write, for as long as a gentle copy lasts. The last round trip's writes would still be missing. |
| Grow to R + 1 seats, and shrink after the sweep | Two seals for each move, and a quorum of five in eight meanwhile. No further loss is survived. |
