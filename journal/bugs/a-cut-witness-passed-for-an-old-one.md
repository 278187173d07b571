# A witness that was cut short passed for an earlier release's

**Found by** an independent test of the synced witness, among 36 ways to spoil a lone node's files.

**How it showed.** With the last batch spoiled and `witness` cut to 4,096 bytes, the store opened without its last put.

**Cause.** Any witness of one page was taken for that of 0.4.0, which has no second.

**Fix.** Only one of that release's 16 bytes is.

**Test.** `a_witness_that_is_cut_to_one_page_does_not_pass_for_an_earlier_releases`.
