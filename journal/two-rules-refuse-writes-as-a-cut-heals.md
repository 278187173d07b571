# Two rules against late writes refuse sound ones as a cut heals

**Found by** the fault suite. This is open, and new in 0.4.1.

**How it showed.** `recover` refused up to 23 writes in the second after its cut was mended, in five runs of six on a release build, and `feed-recover` in two of two on a debug build. `folder-copied` refused four, in one run of 13. No answer was wrong.

**Cause.** A build that printed each refusal showed two causes.

- In `recover`, [a write loses the time of a cut](a-side-of-a-cut-gained-time.md), there 36 s. By reading, the range moves back to its returning members at once, and an entry node that has yet to list them takes most of the roster to have been apart.
- In `folder-copied`, a node that starts behind the cut breaks the ring's time. [The other side's writes are void](a-break-dated-by-the-broken-clock.md) until it has heard of that. The first guess was that this explained both.

**Weighed, and not built.** Charging only the 2/13 of a cut that clocks may drift would still refuse writes on the Redis port. Judging a break by its age is unsafe, as a paused write seems young.
An entry node could hold a write and forgive the cut where it knew the range to be on its own side at the outset. That needs the model.

Both rules stay, as the bugs that they mend lose writes.

**Tests.** The three scenarios are unchanged, and are marked as known issues. That excuses any failed or slow request in them, but no wrong answer and no failed step.
