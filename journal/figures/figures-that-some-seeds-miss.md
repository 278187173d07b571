# Figures that some seeds miss

Open. Found by running the simulated stories of bad lines and of large rings on other seeds than their own. No run gave a wrong answer.

| story | misses in 0.2.0 (`a18be24`) | during the work on 0.3.0 | how |
| --- | --- | --- | --- |
| A flash crowd, and three members die | 6 of 8 seeds | 5 of 8 | Up to 16% of gets take over 1 s, and up to 14 fail. |
| Three narrow uplinks, then a fourth bad line | 4 of 20 runs of three seeds | 4 of 30 seeds | One write fails, or the fourth line is not spared within 15 s. |
| Long puts to a throttled owner | 2 of 20 runs of three seeds | Still some | The line is not held slow throughout. |
| Gets beside a throttled owner | 2 of 20 runs of 18 seeds | 3 of 21 such runs | A get waits over 3 s. |
| An ordeal of 60 nodes | Not measured | 1 of 40 seeds | 0.117% fail or take over 1 s, where the limit is 0.1%. |
| Gets while members stop | Not measured | One of its own six seeds | A p99 of 519 ms, where the limit is 500. |

None was traced, and no fix was tried. [Tests that hung on their seeds](../bugs/tests-that-hung-on-their-seeds.md) has finer rates, and how each is tested now.

Two stories are unchanged. A key with 250 writes a second was served on all 7 seeds, in both versions. The one node with writes, among lines that are all alike, was blamed in 1 of 41 runs, and then
in none of some dozens more, so no test shows that.
