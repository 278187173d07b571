# A range moved onto paused nodes, and a write began late

**Found by** reading, and [thought too narrow to stage](../decisions/late-writes-that-are-left.md). A story shows it.

**How it showed.** A key's three members ran through a pause of all other hosts, and saved a put. They left as the rest woke, and a put that had waited at a frozen gateway undid the newer one.
That took the loss of every check of the time between the two groups. It then happened on 12 and 18 of 24 seeds among 12 nodes, with deadlines of 10 and 30 s, and on 11 among 30. With no such loss it happened on none of 72.

**Cause.** The new members heard the later time in postmarks, and passed it over with each other as vouchers. A majority's word rules out a hidden write only if it is a majority of the roster that saved it.

**Fix.** Two clauses, in `rules/lateness.rs`. A member that has heard of a later time, and has not taken it, is proven no longer as its range takes new members. And it vouches for no member whose range has lately done so.
So either the new members step forward, or one breaks the time. All 144 runs now keep the put.

## What the model turned down

`crates/model/src/moving.rs` was written first.

| rule | result |
| --- | --- |
| A move ends the proof, and nobody who gives up a later time after a move can be vouched for | Late after two moves among three seats: a newcomer took the word of a member that had yet to hear of either. |
| That, and a later time holds a seal | Safe among three. Late after one move among five, in the same way. |
| That, and a warned member declines to vouch | Safe |
| **The first clause and the last alone** | Safe: 261,707 states with three seats and five moves, 559,893 with four and two, and 2,694,133 with five and one. The other two were taken out again. |

I did not try to break the time at once as the range moves. A machine that has just thawed would do so by its lagging clock, and such a break voids its range's writes for up to 15 s.
A roster that carries its drawer's time would have cost 35 bytes in every route, and the switch.

**Cost.** One optional field in the questions of a node that is in doubt, for 15 s after a move. While clocks agree, nothing else. Beside a clock that is over 0.5 s ahead, a move can void the writes that its members have in hand.

**Tests.** `a_range_that_moves_onto_paused_nodes_begins_no_write_late`, and the model.

## Fresh seeds, for this fix and that of slow clocks

Of the seeds 81000000 to 81001999, two failed, and neither with a wrong answer. 81001668 has a healed ring refuse a write as overdue, and runs just the same without either fix.
In 81001067 a busy orderer puts a listing off for its whole deadline, with no clock in doubt. It is another story without this fix, and passes. Neither was traced further.

With only wrong clocks, freezes, joins and leaves, all of 400 seeds passed in each form. Of 365,000 requests, 3,837 failed during the faults with both fixes, 3,579 without this one, and 3,899 without the other.
That is one run of each, so this fix may cost 7% more refusals where clocks are wrong all the time.
