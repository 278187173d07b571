# One lost range kept a disk old in all the others

**Found by** reading what was left of [two old disks in turn](two-old-disks-in-turn.md). It had no test. The simulator showed it at the first try.

**How it showed.** A node came back on a backup, beside a range that had no quorum. Another range had long since told it that it had no seat there. A second disk was then restored, and with it the node revived that range's ended roster behind a cut, and served a deleted key.

**Cause.** The node forgot its earlier boots all at once, when the last range had answered or after ten minutes. A node that held a range with no quorum never did.

**Fix.** Each range answers for itself. An earlier boot counts only in the spans that have yet to answer, and the disk keeps that list, so a restart widens nothing. Forgetting is now the case of an empty list.
A node that is still not seated again after ten minutes keeps its boots only in the ranges where that is so. It can't do that sooner, as an invitation to a seat names no span, and leaves no record.

A fence on each span had been weighed, and would have missed the spans that were offered after the backup. A list of where the boots count needs to know nothing of those.

**What can't be mended.** Until it has been seated again and a range has answered it, the disk is that range's one old disk. With a second they see just what they would after a power cut, in which a newcomer had yet to hear of its seat. That is [the limit](../../docs/promises.md#disks-and-restarts) on old disks that come back together.

**Test.** `an_old_disk_that_waits_for_one_range_revives_no_roster_of_another`.

**Cost.** One more field in the row of boots, which earlier releases ignore. It is empty except while a restarted node asks.
