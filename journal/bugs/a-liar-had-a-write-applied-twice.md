# A liar had a write applied twice, and another lost

**Found by** reading, [beside an edited note](edited-notes-outlived-their-row.md), and first written into the promises as a limit. Reading every other answer that an orderer takes then found three more.

| one member says | and then |
| --- | --- |
| That a busy key's earlier writes had no such tag, or other results, or that there were none | A write that is sent again is applied twice, or gets another answer. |
| In its promise, that every tick was closed 40 s ago | The same: the tag's first try then seems too old to be one. |
| That a swap of an absent key was answered with some record | That record is given as the old value. |
| That its digest equals the new orderer's, once from each seat | The orderer takes its own stale copy for a quorum's, and an acknowledged put is lost. |

**Fix.** Notes, denials and the past count as far as two members say the same (`rules/seconding.rs`). That holds for members that fetch notes too, or one would pass a lie on as a second word.
An orderer's word needs no second, since it could forge the record itself. An orderer counts a vote for its sender's seat, whichever it names.

**Tests.** `a_liar_has_no_write_applied_twice_or_answered_otherwise` and `a_liar_is_no_quorum_for_a_new_orderer`. Each fails without its clauses.
The rule's own tests try every excerpt of up to three notes against every true one, and every order of five words.

**What failed.** A member first asked the orderer alone, and two others only if that gave nothing. When all three members of a hot key left together, 43 puts got `cannot_tell`. It now always asks two.
Dropping a vote that names the wrong seat left a member with an edited roster unmended.

**What honest rings pay.** A simulated key took keyed puts for 12 s, and its orderer was destroyed or restarted halfway, in 12 seeds of each kind. No put failed with seven copies at 200 a second,
nor with three at up to 400 on one network or 200 across an internet that loses 0.5%. At 3% loss, one seed with three copies refused all that followed the death: the heir had a gap, and the third member had no second.
So with three copies a member now asks the orderer about a gap after 200 ms, where it waited 2 s. The 12 seeds then had no failure, but that window is only shorter, and is a known issue.

| other fix | verdict |
| --- | --- |
| A hash chain of dropped notes in the trail, by which one member's excerpt could be checked | It adds 18 bytes and a SHA-256 to each write of a busy key. It can't bear out a denial, or the age of a tag, so those would still need two words. |
| Take one word once the others have been silent for a while, as a fetch does | A fetch must, or it would lose a write. Here a refusal loses nothing. |

**Left as it is.** A promise's horizon and ceiling count on one word, as only one member of a quorum may have them. Too high a one has writes refused and the feed sent again, which any member can also do as an orderer.

## What 600 seeds with a liar then found

| seeds | cause | fix |
| --- | --- | --- |
| 61000332 | One receipt that said "turned down" let the entry node refuse a write that had been applied. Reading had missed it. | That takes two receipts. With one, such a write now ends unknown if its orderer is lost. |
| 61000327, 61000363 | A forged copy replaced a true row of the same version, which named the newcomer. | A copy replaces no such row. The sweep decides. |
| 61000484 | A copy was called off, and its forged rows came back from the newcomer's own cache. | It is still named, and the limit and the judge say so. |
| 61000358, 61000362, 61000436 | The simulator's liar forged notes as the key's orderer, which is a stated limit. | It spares those. |

Of 600 further seeds, 61000953 failed. The liar had handed the range over 12 ms before it forged notes, to a newcomer that still knew it as the orderer.
That is the same limit. The simulator's liar goes by its own view, so such a seed still fails.
