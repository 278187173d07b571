# Writes chased a range that was growing

**Found by** the simulator, in runs whose only events are joins and leaves: seeds 880100142 and 880303446 at 57367827, and 91002845 at 93bbd6b5. A write was refused, unapplied, as overdue or unavailable.

**Cause.** An orderer most of whose members are new asks each write to [name its roster's epoch](../../docs/internals/ring-clock.md#cuts). Three things then kept a write one roster behind.

- From its second refusal on, the entry node waited before it tried again, for up to 0.5 s. That wait is meant for a clock that has to be put right. A later epoch needs none.
- [The pause between a range's steps](a-write-met-stop-after-stop.md) left out a range that had fewer seats than were due. So one that grew from three to seven sealed again as soon as it could.
- So did the wait for news of newcomers. After a few seconds the members were mostly nodes that the entry node had not known when the write arrived, which costs a write all its time.

**Fix.** A write is dated again at once for each epoch that is later than any it has been asked about. Both waits now hold for a range that serves and has three seats, all sound.

Each row is the same 120 simulated rings of three to eight nodes across an internet, with seven copies due. Up to 19 nodes join in bursts, founders leave, and 36,000 puts are sent in all.

| change | p99 in ms | over 2 s | over 3 s, or failed | failed |
| --- | --- | --- | --- | --- |
| None | 1,523 | 152 | 35 | 9 |
| A: no wait for a later epoch | 1,305 | 53 | 3 | 2 |
| B: the pause between steps | 1,138 | 13 | 2 | 2 |
| C: the wait for news | 1,387 | 102 | 17 | 0 |
| A and B | 1,097 | 10 | 2 | 1 |
| A and C | 1,273 | 31 | 1 | 0 |
| D: the entry node asks the members at its first refusal, to show that known ones still held the range | 1,354 | 103 | 25 | 3 |
| A, B and D | 1,103 | 10 | 2 | 1 |
| All four | 1,130 | 12 | 0 | 0 |

D was my first guess. It adds nothing to A and B, and costs a message to each member, so it was left out. On 300 new rings with 90,000 puts, **A, B and C** failed none, where 21 failed before. One took over 3 s, where 100 did or failed.

**Test.** `writes_keep_up_with_ranges_that_grow_in_a_storm`. A seed misses if a put fails or takes 2.5 s. Of 100, 49 missed before, and 2 of 300 do now.

**Cost.** A range with three to six copies grows up to 4 s later, if most of its due members have just joined or returned. Under writes, each step of its growth comes up to 1 s later. One that has a dead member waits for neither.
