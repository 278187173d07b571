# A member's steps back count against writes

> Superseded by [An old write replaces no newer one](an-old-write-replaces-no-newer-one.md), as to the second option.

**Problem.** One right clock among slow ones is, to every node, one fast clock among right ones. In the first ring a held write must be refused sooner. In the second, one clock must not stop writes.
[An earlier reading](late-writes-that-are-left.md) took that for a reason to do nothing. But the two demands meet only in writes that are old, and a calm ring has none.

| option | verdict |
| --- | --- |
| Break the time when a clock keeps stepping back | Not built. It voids young writes too. |
| A write in the second half of its time replaces no newer one | Not built. It needs no right clock, but refuses writes to a busy key at each slow change of orderer. |
| A member tells its rate | Not built. A rate over 10 s is too low for a slowness that has just begun, and says nothing true of one leap. |
| **A member tells each step back, with its time** | Chosen. A write loses just the steps since it arrived, and only those of its own range's members. |

A write under 1 s old is spared, so a wild clock or a liar refuses no prompt write. No rule for a wild clock's limit is needed beyond that.

## Runs

The story holds a put at a stopped gateway, and sends a newer one 0.6 s after its deadline. All clocks but one member's run at the rate shown. Each figure is how many of 24 seeds undid the newer put.

| deadline | rate | before | the steps alone | and the longest step once more |
| --- | --- | --- | --- | --- |
| 10 s | 90% to 35%, eight rates | 24 | 0 | 0 |
| 10 s | 25% | 24 | 4 | 0 |
| 10 s | 15% | 24 | 6 | 0 |
| 4 s | 90% to 85% | 0 | 0 | 0 |
| 4 s | 80% to 35%, five rates | 24 | 0 | 0 |
| 4 s | 25% | 24 | 4 | 0 |
| 4 s | 15% | 24 | not counted | 17 |

The first form forgot what the right clock had gained since its last step. In the last row the whole deadline is 0.7 s of the ring's time, which is spared.

With one member at 108%, 150% or 200%, a put that is held up for 2 s is still saved.

**Why no switch.** The steps go only to fellows that run 0.5.1, and older nodes skip the write's age in its date. The rule holds where the entry node, the orderer and that member run 0.5.1.

**An earlier attempt.** The entry node's own clock says that such a write still has time, so it would never only ask what became of it. The orderer therefore treats the attempt as that question.
