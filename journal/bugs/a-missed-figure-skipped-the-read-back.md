# A fault test that missed a figure read no key back

**Found by** an independent reading of the fault tests.

**How it showed.** `line-throttled` often misses its p99, which is a known issue. Such a run ended there, so a lost key would have gone unseen.

**Cause.** The checks that end a scenario were chained, and the first failure skipped the rest.

**Fix.** Healing, the read-back and the look for crashes each run whatever failed before, and the report has every failure.

**Cost.** A scenario that fails with a fault still in force takes about a minute longer, and reports that the ring did not heal too.

**Test.** No test covers the harness itself. A failed run's `report.txt` has the line "read N records back".
