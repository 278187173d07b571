# A restarted orderer goes last

**Problem.** `internet-disk-altered` failed about one run in eight. A busy orderer came back after 0.1 s with every row altered, and took its ranges again.

**Cause.** A simulated twin of the scenario (nine nodes, R = 7, lines of 10 Mbit/s, 300 requests a second, a deadline of 4 s) failed one seed in 24, in the same way.
The orderer fetches each row that differs from all six fellows. Those messages are vital, so they took over half of its line for 3 s, and its writes queued behind them.
It then put writes off, and entry nodes [gave them up early](../bugs/writes-are-refused-as-a-cut-heals.md#timeouts-say-nothing-of-a-later-try).

| 24 seeds | failed | over 1 s | mean of each seed's longest | mean time to heal |
| --- | --- | --- | --- | --- |
| As it was | 6 | 1,454 | 1.74 s | 7.4 s |
| The same, with no row altered | 0 | 534 | 1.42 s | 6.2 s |
| At most 16 fetches at once, not 128 | 0 | 545 | 1.31 s | 9.7 s |
| **It goes after the members that have not restarted** | 0 | 274 | 1.13 s | 7.1 s |

**Decision.** The last. Even with sound rows, a new run has to hash them all and to learn its line, while its heir is ready. It is mended as any member is, by copies that yield to requests, and then gets its ranges back.
That costs one more handover. If all members have restarted, their order is as before. The rule for blank members is now a case of this one.

In the twin of `internet-orderers-replaced`, 12 seeds failed 95 requests before and 30 after, and had 23,778 and 16,645 over 1 s. They healed as fast.
[Real runs](../figures/scenarios-that-fail-ci-by-chance.md#internet-disk-altered) agree.
