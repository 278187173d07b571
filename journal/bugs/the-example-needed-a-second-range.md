# The example needed a second range

**Found by** an independent test of [the example's fences](the-example-counted-a-loan-twice.md).

**How it showed.** With two of six nodes dead, loans of keys in sound ranges failed after 20 s. On an older ring, "did not answer" hid the node's advice to upgrade.

**Cause.** Each repeat waited for a get of `KEY/none`, which is in another range. The refusal that tells the clock made a repeat of every first write.

**Fix.** The get is of the key itself, or of its set. A try whose fence named no node is followed at once, with no get.

**Cost.** A repeat first reads the value, or a page of the set.

**Tests.** `test_the_example_repeats_a_write_while_no_other_key_answers`, `test_the_example_sends_a_write_that_lacked_only_the_clock_again_at_once`.
