# Seed 77117562: a join left a tombstone with six copies of seven

**Found by** a campaign of simulated seeds, at 39513486. It replays there. Later code draws another history, which passes.

**How it showed.** "A join or a leave left a range with fewer copies", for the watched key `w6`.

**Cause,** from the trace. The check watches records that nobody writes any more, but clients had deleted this one, and a get found it
absent at 115.2 s. A newcomer compared its copy with a member's at 114.8 s. At 115.7 s a client deleted the key again, which wrote a new
tombstone on the seven members. The newcomer took one of their seats within the next second, without it. A copy lacks what is written
while it is made, and the newcomer counts as hollow until it is swept. So the check was applied outside its premise. No value lost a copy.

**Not changed.** Neither the product nor the check, which allows for one deletion and not for a second. A write that is made during a
copy does have one copy fewer from the swap until the sweep. To prevent that, an owner would have to send writes to a newcomer before it
has a seat.
