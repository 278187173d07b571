# Resumed changes undid records that were put back

**Found by** an independent test of the operator's tools.

**How it showed.** After a kill, editors put 3,591 records back as the base had them. The next run changed them again, with exit 0.

**Cause.** A key that held the base's value was taken for one that nobody had written.

**Fix.** A line in doubt goes only with a condition that fails after any write: a version, or absence since a tick. Otherwise it is compared, and named if it differs.

**Cost.** A killed import of changes leaves up to 10,000 unsent lines, with exit 4.

**Test.** `a_change_in_doubt_leaves_a_key_that_holds_the_value_of_its_base`.
