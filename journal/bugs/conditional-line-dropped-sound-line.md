# A line that was left out cancelled the sound line before it

**Found by** an independent test of the operator's tools.

**How it showed.** Of a key's three piped lines, the last had no line end. The key kept the first.

**Cause.** A waiting line was dropped for any later one, even one whose condition had to fail.

**Fix.** It is dropped only for a line that has no condition and is not in doubt.

**Test.** `a_line_that_may_be_left_out_cancels_none_before_it`.
