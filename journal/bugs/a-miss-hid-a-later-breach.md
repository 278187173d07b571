# A missed promise hid a later breach from the simulator's judge

**Found by** a second reading of the judge, and by a campaign's list of failures.

A seed that fails a request or settles late still has its open requests drained, and its histories judged. Tests such as `twists.rs` allow a few such misses, and nothing else. There were two holes:

- Any breach of promises 7 to 9 during that drain was dropped, even a range that served with under three copies, or lost one to a join.
- A miss whose name began "after a crush" had no history judged at all.

**Fix.** Any breach now takes the place of the miss, whatever the miss's name begins with.

**Test.** `a_miss_hides_no_later_breach`, in crates/sim/src/heal.rs.

**Left.** If a request is still open after 30 s, as at a paused node, the miss is reported and no history is judged.
