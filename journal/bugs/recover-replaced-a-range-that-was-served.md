# `recover` replaced a range that was served behind a cut

**Found by** a second reading of a limit, and by a model of [the rule that counted sides](../decisions/only-the-larger-side-recovers.md). Both were known issues, shown on real processes.

An independent test of the operator's tools then found a worse form: three emptied nodes of ten missed nobody behind their cut, and their recovery emptied the whole ring, 2 times of 2. So did three hosts of 13 pass for the larger side, as one ran ten nodes.

**How it showed.** `recover --yes` exited 0 on the larger side of a cut, for a range whose quorum was on the smaller. So it did on the smaller side, once newcomers had made that the larger.
The old members went on serving old records. Their acknowledged puts were set aside when the cut healed.

**Cause.** The command guessed from the sides' sizes whether silent nodes were dead. A side's size says nothing of where one range's quorum is.

**Fix.** It no longer guesses. Without `--intact`, a recovery [is refused until the operator says who is gone](../decisions/a-recovery-needs-word-of-who-is-gone.md).
The counting went, with `--most-are-gone` and a check's `others_away`, neither of which was released.

**Tests.** `test_members_that_are_only_cut_off_from_the_larger_side_keep_their_range` and `test_newcomers_make_no_side_the_larger` in tests/test_recovering.py, those in `recover/gone.rs`, and the scenario `recover`, which now demands a refusal first.

**Cost.** A script for 0.5.0 that recovers without `--intact` exits 2 until it has `--gone`. No node's behaviour, message or file changed.
