# Every retirement is stored first

**Problem.** `authority retire --now` took effect with no quorum, so [two sides of a cut could each keep another key](../bugs/two-keys-retire-each-other.md) for good.

**Change.** A forced retirement goes into the ring's log before it takes effect, as any other does. Of two keys, the second finds itself retired.

| option | verdict |
| --- | --- |
| Let the older key win, or retire both | Both were built before, and let a stolen key depose its replacement. |
| `--now` skips only the check for silent nodes | A thief who revokes without pause would then block every retirement, since each must keep all that came before it. |
| **`--now` need not keep the log's notices, but must enter it** | Chosen. |
| Each node reads the log before it takes a retirement | 20,000 nodes would read one key, and one that is cut off would go on trusting a stolen key. |

**Cost.** With the log's range lost, a key is retired only after `recover`. A changed program can still spread a retirement that was never stored, as members are trusted not to lie.

**Tests.** `two_keys_that_retire_each_other_by_force_on_two_sides_of_a_cut_do_not_split_the_ring` replaces a test that put both notices in force by hand, which only such a program now does.
