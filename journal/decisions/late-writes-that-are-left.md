# The late writes that are left

> Superseded by [A member's steps back count against writes](a-members-retreats-count.md), as to slow clocks.
> Superseded by [A range moved onto paused nodes](../bugs/a-range-moved-onto-paused-nodes.md), as to moves.
> Superseded by [Two equal pauses, measured](two-equal-pauses-measured.md), as to those.

A reading of 0.5.0 listed four more ways for a write to begin late. [A fifth](../bugs/the-ring-forgot-a-pause.md) was shown on real processes, and is mended.

## A break that is over a minute old: mended

A seal waited for most of the next members to show that they knew the range's breaks, but only those of the last minute. It now waits whatever their age.
In a ring that has ever had a break, a seal so takes one more round trip, unless those members have shown their timelines within a minute. `a_seal_waits_for_most_next_members_to_know_of_a_break_however_old` tests it.

## A range that moves onto nodes that were paused with the write: narrowed

The newcomers hear the later time in the postmarks of the handover, and two hosts that agree on it move them on. So the members that ran must also be lost, within the second or two that this takes.
What is left is the stated limit: the write's node was frozen with most of the nodes that now hold the key. Neither of two designs was built.

| option | verdict |
| --- | --- |
| The orderer asks the next members the time before each seal | They can be paused between the answer and the seal. To keep that under 0.5 s it would have to stop writes first, on any line. |
| The roster carries its drawer's time and timeline, and a member that is behind those breaks the time | Sound, as far as reading shows. It adds about 35 bytes to every route, needs the switch, and a member must tell a foreign timeline from one that the whole ring has since left. |

## Two equal pauses

The rest are frozen while the entry node's process is stopped, and it is then frozen for as long. The mend is to take one clause out, `a-stopped-process-has-missed-no-answer`. I ran the stories so.
`known_issue_two_equal_pauses_*` then loses no write, and `a_report_that_nobody_awaits_teaches_no_route` fails, as a node that wakes from any long stop refuses its first writes.
The fault suite's `late-writes` [demands those](../bugs/a-write-as-its-node-wakes.md), and every node sees the same in both cases. So the clause stays.

The kernel's times of arrival would part the two only while peers still send the stopped node postmarks, which is for a few seconds.

A write that is given under 3 s is still spared the difference. An idle node goes unchecked for 2 s, so without that a calm ring would refuse most such writes. To check four times a second would multiply an idle node's packets, and a round trip of 0.3 s would still use a third of such a write's time.
The default deadlines of both ports are spared nothing.

## Slow clocks: open

An independent test ran the clocks of a gateway and of two of three members 20% slow, and a held put undid a newer one, in 3 of 3 runs. At 8%, or with one slow member, none did.
The right clock is outvoted at every poll, and the slow ones vouch for the time, just as they must beside one fast clock.

| option | verdict |
| --- | --- |
| A clock that keeps stepping back breaks the time, whoever vouches | To catch a tenth it must break at a rate that two slewed clocks reach, so one time daemon would void writes every few seconds. Not built. |
| A member tells its rate, and an orderer shortens its writes' time by the fastest | It would mend that test. A date would have to tell its write's age, one fast clock could halve every deadline of its ranges, and clocks that are slower than the cap would still lose. Not built. |

If every clock is slow, nothing can tell. It is a known issue, with `known_issue_slow_clocks_on_all_hosts_but_one_begin_a_write_late`.
