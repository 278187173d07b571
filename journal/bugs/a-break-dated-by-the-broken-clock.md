# A break was dated by the broken clock

**Found by** an independent test of [the rule on late writes](../decisions/one-rule-for-late-writes.md), on real processes. 0.4.0 loses the same writes.

**How it showed.** A member's virtual machine was paused, and 12 s later a gateway's, with puts in hand. The other members saved newer values, and restarted as the first machine woke. The gateway's puts then began, 24 s old, and undid them.

**Cause.** The restarted members took up the first machine's time, and broke it there. The ring then ran through the same times again, and the gateway's puts seemed to have come after the break.

**The model** had no pause before its write was sent. With one, it showed the fault in a tenth of a second.

**Fix.** A break has a name, its *rank*, and no time. Each node notes when it heard of it. A write names the breaks that its entry node had heard of before it arrived, and an owner refuses one that lacks a break of its key.

| option | verdict |
| --- | --- |
| Members store the latest time, and go forward to it | Members that were down never saw how far the gateway got. |
| A break takes the next number | Members that have restarted would use a forgotten break's number again. |
| Every break renames the time | One restart beside a dead node would void the whole ring's writes. |
| A write names the latest break | A forgotten one may seem later than a new one. |
| **A write names every break** | Chosen |

A list of them all would grow without end, so one that is a minute old, or ninth, becomes the *floor*, and stands for all of lower rank. That is sound if a later break has a higher rank than any floor.
So a rank is past its maker's wall clock, and past every rank that its maker has heard of, which it stores. Either is enough. Both fail only if its maker never heard of an earlier break, and has a wall clock that is behind that one. The model has no floor, and ranks later breaks lower.

**Tests.** `a_second_paused_machines_write_outlives_no_break` and `a_forgotten_break_stands_for_no_later_one`, in `crates/sim/tests/ring_clock/`.

**A fault of the fix.** News of a break went round once, and missed some nodes, whose writes a healed ring then refused. Seed 200135 and a story of a recovery showed it. A node now tells it for 3 s, and to its successor too.
That mended the seed, and not the story. There the break is made behind a cut, and the other side refuses that range's writes for a moment as the rings merge. That was [mended later](two-rules-refuse-writes-as-a-cut-heals.md).
A story in which 60 nodes restart at once still failed. A trace showed the news moving two nodes in each 250 ms, as no table was filled yet. A node now passes it on within 50 ms.

**Cost.** Writes that reach an entry node after a break, and before it hears of that, are now refused too. That is up to 4 s at an idle gateway. So an owner sends its timeline with the first refusal, which ends them 0.25 s later.
Each node writes one small row for each break. A write is 9 bytes longer for each break of the last minute, up to eight.
