# Two slow members passed for a full line, and a lone one for none

**Found by** an independent test of [the mend for one slow member](one-slow-member-failed-long-gets.md). It showed two faults.

- Three members had uplinks of 2, 0.5 and 20 Mbit/s. A gateway with no limit refused 13 of 40 gets of 1 MiB as `slow_line`, and never asked the third.
- With a lone node, a gateway on 1.5 Mbit/s said to try again, 16 times of 16. That mend had caused this.

**Cause.** A get stopped adding sources when the last had added under a third to the speed, which is also true of any much slower one. Where members are near, only a quorum is asked, and only those counted as sources. And the refusal needed two senders, which one holder can't be.

**Fix.** One test replaces both. On a full downlink a new copy takes its speed from the others. So a get adds a source after each half second of the last one's sending, until the fastest copy loses 30% of its mean rate, or four members or all are sending.
Only then does it say `slow_line`.

**Wrong at first.** The first try passed the core's tests and failed the finder's case. It still knew only two sources, and went by a copy's best rate, of which a flow on a line that had just been slowed kept under 60% by itself.
In that sitting, one of six gets on a downlink of 2.7 Mbit/s also drew a second copy and failed. So a second source is now asked at 93% of the best rate, and not at nine tenths.

**Cost.** Where the members are slow, or a new flow is starved on a full line, a failing get may have four copies sent, and not two.

**Left.** If one slow holder sends and the others are asked and stay silent, the answer is `unavailable`. Nothing then shows whose line is slow, and another try may do.
`a_line_is_not_blamed_while_only_one_source_has_sent` holds it to that. A later reading found no better answer: clients stop retrying at `slow_line`, and the silent holders may have fast lines that were only full.

**Tests.** `a_second_source_that_is_slower_still_is_no_sign_of_a_full_line`, `slow_lines_are_named_once_enough_holders_have_sent` and `test_a_lone_nodes_line_is_named_too`.
On real processes, the finder's cases now serve 30 of 30 gets, and name the line 5 times of 5. Those of the two earlier bugs serve 20 of 20 and 18 of 18.
No test of the project's has a member that was not asked at first, and none has tried a get with an age beside a slow member.
