# A restarted node forgot a run that a seal named

**Found by** campaigns of the simulator, in 7 of about 200,000 seeds. [The fix for a backup from the middle of a copy](two-old-disks-in-turn.md) caused it.

**How it showed.** After a power cut in a change of members, a range of three had a blank member on a sound disk, and waited for `recover`. No answer was wrong.

**Wrong guess.** The first such seed was taken for [an older bug](a-first-member-forgets-its-seated-run.md) that ends in the same state. Only the rate gave it away. Each of six seeds then passed with the new clause taken out.

**Cause.** The node asks the spans that it was offered whether any roster names it, and then forgets its earlier runs. That walk was a leaver's, and ended too soon in three ways.

| the walk ended because | seeds | outcome |
| --- | --- | --- |
| Members of a roster that doesn't serve yet counted as unsealed, though they reported a seal. | 5 | Fixed, for leavers too. |
| The span was too far from the node to choose it today. Its owner had passed over many nodes. | 1 | Fixed: an offered span is asked however far it is. |
| A quorum was unsealed, and a later owner finished a seal that only one member had. | 1 (20270113005645) | Open. To heed any seal would help only if its holder answers first, and would hold a leave for ever if that holder died. |

The last is a cost of that fix, which is kept: the old bug brought deleted keys back.

**Tests.** `a_restarted_node_keeps_the_run_*`, in crates/sim/tests/long_shots/restarts.rs. Each fails without its clause. They replaced five pinned seeds.
