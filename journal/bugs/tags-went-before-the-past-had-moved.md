# A busy key's tags went before the past had moved

**Found by** independent tests of idempotency keys on real processes.

**How it showed.** One key took 500 writes a second, each under a fresh key. Each of its three members was paused for 3 s in turn. Some 25 s after the last pause, the calm ring refused every write with `cannot_tell` for 10 to 15 s.
Three runs of three refused 4,380 to 5,975 writes. The same pauses in a ring of under 75 s refused none.

**Cause.** A new owner dates tags by the [stored past](../decisions/idempotency-keys.md#the-rule) until its own samples are old enough, and that past is about a minute old already. Members forgot notes after 75 s whatever the past was, so the floor overtook it.
That is inferred from the timing and from the fix, and was not traced: one pause, one death, or the same pauses at 30 writes a second refused nothing.

**Wrong guess.** That late copies of excerpts made stray chains, which pushed out the good one. The young ring has the same gaps, and closed them.

**Fix.** A tagged note goes for its age only under its range's stored past, as a trail's notes do. The cap on memory still overrides that. Two runs then refused none.
A longer life was weighed, but each change of owner within 47 s of the last holds the past back further, so no fixed life is enough.

**Test.** `an_old_tag_goes_only_under_the_stored_past` (core).

## What was still open

Five nodes with three copies took 80 keyed increments a second over 40 keys. After 85 s, two left in turn. In three runs of four, one of them with this fix, 277 to 1,271 writes were refused over the next 40 s. One death did the same, in a run without it.
The suspect is `Dates::join`: spans that merge take the lower samples, so the keys of a span whose ticks had leapt ahead have floors above every date. Six simulated rings with the same story refused nothing, so there is no test yet.
[It was that, and is mended](../decisions/old-tags-need-no-dates.md).
