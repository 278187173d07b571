# Merged puts left no gap in `revision`

**Found by** reading.

**How it showed.** Fifty acknowledged puts of one pipeline counted as a few changes, so `history` could note no gap.

**Cause.** The port sends them to the ring as one write. So it does with increments.

**Fix.** The write says how many it stands for. An orderer of 0.4.0 skips that field.

**Cost.** `revert` doubts a vandal's merged writes as it does any that come between two polls.

**Test.** `test_a_revision_counts_each_command_of_a_pipeline`.
