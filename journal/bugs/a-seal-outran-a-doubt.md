# A seal outran a doubt

**Found by** reading, after [a longer wait to break](five-tests-that-failed-by-chance.md#an-old-disk-broke-the-time-too) had let a write begin late. A story then showed it with the usual waits.

**How it showed.** Four of seven members saved a put while three were paused, with a gateway that held an older one. One of the four was wiped and three restarted, onto the paused members' time.
Word of the time was lost for 1.5 s, in which the range seated the wiped member again. It and the three that were paused were then a majority of the new roster, and vouched. The older put undid the newer.

**Cause.** "Any majority has a member that saved the latest write" holds within one roster. Nothing carried the time across a seal, as the records are carried.

| option | verdict |
| --- | --- |
| A member that was blank proves its clock anew when it is seated | A newcomer in its place would vouch just as it did. To make every newcomer unproven would break the time in storms of joins. |
| Judge a doubt by the roster in which it arose | The doubter breaks the time, but the new majority need not hear of that. |
| Send the timeline with each roster | A member vouches before it has heard of its seat, and one with no clock yet can't keep a timeline. |
| **An orderer seals only when it is in no doubt, and most members know its breaks** | Taken. A calm ring never waits. After a break, a seal waits for one poll. |

`reseating.rs` models it for up to seven seats, and finds a late write without either half. The waits of `review_doubt` stay: they spare an old disk's range a break, and no answer rests on them now.

**The next roster must know, not the old.** At first most of the old roster had to know the break, so newcomers and the rest could be a majority of the next. With newcomers in it, the model found that late write, and a story moved a range onto two that had not heard.
The orderer now counts the seats that it is about to draw up, and polls those that have yet to show the break. No member has to prove its clock anew. A break is heeded so for a minute.
