# A far teller is asked about

**Problem.** A node believes a roster from a run that it seats. So one changed program could [claim every range with one message](what-one-node-can-change.md#a-roster-for-any-span).

**What can be checked.** Seats are chosen from a range's next 16 hosts, or 8 with three copies. Every table shows who those are, and a node's place is its key's. So of 20,000 ranges, a true teller is near about 16, but for the time after a burst of joins.

| option | result |
| --- | --- |
| A far teller needs a second word (commit `82d24ad2`) | 112 of 300 rings of 10 to 20 nodes never formed. A founder's second roster has no other witness, and nor has any whose orderer replaced all its fellows. |
| The same, but for a founder's rosters | Any node could pose as the founder. Not built. |
| Only a range's members doubt a far teller | It seats the near hosts that are no members, and they tell the rest. Not built. |
| The near hosts are asked, for every message | 21 of 150 rings did not settle. A far former member asks to be retired by naming the roster, and was objected to. |
| **The same, unless the roster is no news** | Taken. All of 400 formed. |

**Rule.** A node drops word of a roster from a sender that is far, and is no fellow there. It asks the near hosts, and each objects if it holds a serving roster without that sender. Two objections hold for 20 s. With fewer after 1 s, the sender is heeded.
To the protocol that is only a lost message, so no rule of safety rests on it, and it has no model. It fails open, so that no true orderer is shut out for want of a witness.

**What stays.** `known_issue_a_changed_program_names_a_roster_for_ranges_near_it`.

- A program can claim the ranges that it is near. With an invitation it can choose its place.
- A node believes anyone in the 30 s after its first table, or if its table is too small. It then tells its neighbours as a near teller. Under churn a patient program finds one near most ranges.
- Deaths and joins are hearsay too, so it can try to seem near.
- Only the farthest key of a span is asked about. If no near host holds that, the whole span passes.
- An entry node takes a route of any span from any report that has its tag, for 3 s.

So this stops one message, or a program that is merely broken, from ending the ring. It does not stop a determined one. That still takes rosters that their quorums have signed.

**Cost.** One new message, from the switch on. A true orderer that is far from hosts which have been there for 30 s waits 1 s for each newcomer, and again every 20 s until it is its fellow. The newcomer sends up to 64 short questions each time.
Any other sender that is no fellow costs a walk of the table's next 16 hosts. None of that was timed.
