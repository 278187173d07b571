# Flows miss their figures on other seeds

Open. Found by running the model's tests on 16 seeds besides their own. Every one of those seeds failed some test, and 13 of the 28 tests failed on some seed.

| what is missed | seeds, of 16 | worst seen |
| --- | --- | --- |
| A copy keeps 7 of 10 Mbit/s amid ordered jitter | 12 | 5.5 |
| An upload keeps half behind PIE or CoDel | 10 | 28% |
| A slow peer does not slow the others | 10 | 4.4 Mbit/s, for 7.5 |
| A copy keeps 6 Mbit/s on a radio that stalls | 9 | 4.2 |
| Values that meet at a receiver lose under 1.5 s | 9 | 3.4 s |
| Eight others | 1 to 6 | |

No message was lost or doubled, and no cap was passed. The misses cost speed, or a household's share of its line. We did not trace them, and tried no fix.

`flow/tests/other_seeds.rs` runs each of the 13, with its limits unchanged, as a test that is expected to fail. It also runs the tests of delivery and of caps on 20 seeds.
The runs on seed 0 stay, since they catch a change for the worse.
