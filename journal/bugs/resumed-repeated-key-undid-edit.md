# A resumed import undid an edit that matched a key's earlier line

**Found by** an independent test of the operator's tools.

**How it showed.** An editor put back the first of two lines. The next run wrote the second again, with exit 0.

**Cause.** A refusal with an equal value passed for a write, which freed the later lines of their condition.

**Fix.** Only this run's own applied put frees them.

**Test.** `a_key_that_holds_an_earlier_line_in_doubt_may_have_been_edited`.
