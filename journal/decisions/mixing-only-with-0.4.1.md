# The core mixes only with 0.4.1, and writes only with trails

**Problem.** Rings that mixed with 0.3.0 or 0.4.0, or kept no trails, needed a second form of each guard against paused and reverted nodes.
Stopwatches stood in for the ring's clock, elders and vetting for postmarks, and pedigrees for trails. Each was weaker than what it stood in for.
By the simulator's plan, only about 9% of seeds had seven copies, an internet, a whole table and trails from the start, as a real ring has.

**Choice.** Nodes before 0.4.1 are refused. A range that was stored without trails takes no write until its first seal begins them.
That took about 1,500 lines out of the core.

| option | why not |
| --- | --- |
| Keep mixing with 0.4.0 | It has no postmarks and no outsets, so every rule that rests on them would keep an exception. |
| Refuse folders without trails | Backups come back however late, and stored data must open. |
| Rewrite such a folder as it opens | The members must agree on the ticks' bounds, and that takes a seal anyway. |
| Let members refuse every `Accept` without trails | Repairs travel as accepts, ahead of their sweep, and the first seal may need them. A repair's leg stands still, which tells it from a write. |
| Begin trails only once every member is ready, as 0.4.1 does | Writes now wait for trails, so one dead member would stop a range. A quorum is enough. |
| Merge the wire's near-duplicate messages too | Beside 0.4.1 each would need both forms. |

**What stays, as it guards stored state.** Tombstones, seals of 0.3.0's recovery, `GROWS_TO_THREE`, and the bit of a roster's nonce that shows lost ticks.
The first trial also dropped the rule that a vote must know of its roster's trails. A disk that 0.3.0 last wrote can still cast such a vote, so the rule is back.
Every feature bit is still sent, or 0.4.1 would take the node for 0.3.0. The fields that pedigrees had are skipped when read, and their numbers are not used again.

**Tests.** Stories that ran without trails now run with them, or start from `Ring::store_without_trails`. Those about mixing with older releases are gone.
The simulator's old nodes only ever ran today's code with feature bits cleared.
