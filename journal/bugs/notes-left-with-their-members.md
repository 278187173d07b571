# A busy key's notes left with its members

**Found by** an independent test of a counter through leaves. At 100 keyed increments a second, three orderly leaves made it refuse all of them for 33 s.

**Cause.** A newcomer asked for 256 notes once in 2 s, only at a write, and only of the owner. It needed 4,700, and no leave waited. What it did fetch was not saved, so a restart lost it again.

**Fix.** A gap is now a job of its own (`dropped/gaps.rs`). A copy or a repair opens one too, each answer is followed by the next question, and the earlier members are asked in turn.
A leaver stays until nobody has asked for a second, or for one deadline. A chain that has been completed is saved anew.

**Cost.** One question for each copied record whose trail is full, at most 200 a second. A node answers only while its line has room.
At first the answers went as copies do, but one excerpt takes seconds of a low `--max-upload`.

**A bug in the first fix.** The leaver's wait had no limit, and members that had no room for notes, or had all from a key's first write, never stopped asking. In one simulated seed a leave never ended.

**Tests.** `a_hot_key_takes_them_as_all_its_members_leave_together_and_the_new_ones_restart`, and `a_key_takes_them_once_all_its_members_are_replaced_while_it_rests`, which was a known issue.
