# `revert` said "0 in doubt" with the vandal's work standing

**Found by** independent tests of the feed and of users' slips. Each script passes now. The tests below have not been run without their fixes.

| cause | fix | test |
| --- | --- | --- |
| Deletions that the ring forgot name no writer. | A whole page gives its horizon, and `revert` names spans where that is past `--since`. Doubting every reread would fail each young archive. An archive that begins too late is filled from the ring. | None yet |
| With a bare majority heard, the slowest clock dated writes. | Of the clocks that could be the median, take the nearest to the last choice, or to the ticks. That [let a fast clock win](a-fast-clock-dated-writes-ahead.md). | `neither_clocks_that_were_slow_*` |
| Clocks were read only in sweeps. | A node whose clock is set says so in its pulses. | The same |
| `--since` had no upper bound. | It is refused in the future. | `a_time_in_the_future_is_refused` |
