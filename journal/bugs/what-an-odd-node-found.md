# What an odd node found

**Found by** the simulator, once one node could be wrong in any row or message. Its liar had five lies, and its altered disks changed only records.

**Method.** Rows and messages are CBOR, so one function changes any item of any of them, and a new field is tried with no code of its own (`crates/sim/src/odd`).
A *garbler* changes its own messages. A *mimic* sends other nodes' as its own, so it has the kinds and the tags that it would never see. Nothing holds either back.
Each of 24 keys is judged at the end, while the lies go on. [The excuses](../../docs/internals/simulator.md) go by what the node did to that key.

| twist | failed at first | failed after the fixes |
| --- | --- | --- |
| `edited-disk` | 3 of 185, each a panic of the edited node alone | 2 of 450 |
| `garbler` | 11 of 56 | 20 of 400 |
| `mimic` | 14 of 52 | 7 of 400 |

The first column leaves out seeds that the harness itself ended. Its programs also lied about the time, which is now the twist `false-time`. So the two columns are not of the same lies.

## Mended

| what one node did | fix | test |
| --- | --- | --- |
| Spoke as any other | [An endorsement](a-go-between-cast-any-nodes-vote.md) | There |
| Claimed any range with one message | [The range's next hosts are asked](../decisions/a-far-teller-is-asked-about.md). | `a_changed_program_claims_no_far_range` |
| Bid, wrote or swept under a roster that it had no seat in | The member checks its seat. | The same |
| Answered a get that was put to a hub or an orderer, or gave another node's status, by guessing the tag | Only a node that was asked is heard. | `a_node_that_was_not_asked_*` |
| Ended any node's run, by word of a fork | The sender must be a fellow, or have been one. | `a_strangers_word_of_a_fork` |
| Told of a break at the last rank, so that no later one voided a write | Past 2^62, a rank rises by at most 2^32 at a time. | `a_told_rank_leaves_room` |
| Panicked on its own edited row: a lead with no seat, the last count of batches, no first bucket | The first and last are taken for damage. | Only the seeds showed these, and have no story. |

**Wrong guesses.** One wrong answer was a mimic's copy of a client's put, with another value. A node that may write needs no lie for that, so the mimic is read-only.
Others were a hub's, which is a stated limit.

## Still open

**Hearsay about the time.** One program's word is taken for a timeline's name, for its breaks, and for a time that two hosts are said to have agreed on. Each is passed on to the whole ring.
A false break voids writes everywhere. A false time can leave clocks so far apart that writes stay refused, and ranges lose their quorums. Whether that ends once the liar has gone was not tried.
With true timelines, a false `seconded` alone seems to have been behind most of 14 such failures in 200 seeds. Three were traced.

| mend | why it falls short |
| --- | --- |
| A second word for a break | One member's break is all that voids a write from before its restart. |
| A break only from a seat of its span | Breaks travel by hearsay, and old ones merge into one for the whole ring. |
| So many breaks from each peer | The liar tells each node of another. |
| A lower name needs two hosts | A node would then leave an earlier name for a later, and postmarks rest on its never doing so. |
| Poll before following a `seconded` time | It is there for a majority that was paused, which would win that poll. |

Those are arguments, and none was built. The time would have to be signed by the hosts that agreed on it.

**A fellow ends its orderer's run,** by a false answer to a beat or by word of a fork. One member may be the only witness of a true one. The run starts again, and the seeds allow it for fellows alone.

**The seeds that still fail,** of those from 1000 on, at commit `27fa37bd`. They had not been run before. The aim was 2,000 seeds in which no range stops where the odd node has no seat. It is missed: 1,250 were run, and 5 had one.

| how | `edited-disk` | `garbler` | `mimic` | what is known |
| --- | --- | --- | --- | --- |
| A range stops where it has no seat | | 1034, 1210 | 1008, 1329, 1391 | Not traced. The judge does not excuse a near range that a garbler has claimed. |
| A range stops where it has a seat, and has not bid | | 15, such as 1067 | | Not traced. In an earlier seed a probe with a wider span had ended the near rosters. |
| A wrong answer where it has a seat | | 1337, 1357 | | An older value, and an absence. Not traced. One vote may hide a write, but the judge can't tell when that limit's condition held, so it excuses none. |
| A sound node ends its run | 1423 | 1051 | 1032, 1064 | In 1423 it was the edited node's fellow, 2 s after an edit of its slots. The rest were not traced. |
| `an orderer keeps its seat` panics | | | 1160, 1393 | Not traced. It may be a sound node, which a real program would abort. |
| `a key was written before it was read` panics | 1132 | | | A debug assertion. Not traced. |

A seed that ends in one of the last three ways has its keys unjudged.

**Not done.** The plain seeds' altered disks still change only records that every member has, and no seed demands that the node be named. The twist `liar` still spares new orderers, and excuses a newcomer that is named.
The odd node meets crashes, cuts and joins, but no other harmed disk, recovery, hidden node or small table. Its clients send only puts and gets. No real process has been run with these lies.
