# What one node can change

Two altered rows had [stopped a ring](../bugs/one-row-stopped-the-ring.md). This lists the rest of their kind: each message and stored row by which one node changes more than its own vote.
It was made by reading the messages' handlers and the rows' readers. [Random edits and lies](../bugs/what-an-odd-node-found.md) have since been tried on it. Only entries that name a test have been tried on purpose. Those tests are in `crates/sim/tests/false_word.rs`, unless a file is named.

A *disk* is a stock node whose files were edited while it was stopped. A *program* is a changed one, which can send anything, and can also do all that a disk can.

**In short,** no row is known by which one disk stops a range where it has no seat, but for a mandate that was called off. A program still can, as it can [name a roster](#a-roster-for-any-span) or [lie about the time](../bugs/what-an-odd-node-found.md#still-open).

`replica/scrutiny.rs` names every kind of message, with no wildcard, so a new kind does not compile until it is classed.
It enforces only what a replica's roles need. Messages to the entry role, the clock and the overlay are weighed in their own handlers.

## Stored rows

| row | what it could do to others | guard | what is missing |
| --- | --- | --- | --- |
| `Recoveries`, `Mandates` | End any roster | **Proof:** [a mandate](word-of-a-recovery-has-a-mandate.md). `a_made_up_recovery_on_one_disk` | |
| `Pledges` | Start word of a recovery | **Proof:** its mandate. Its roster needs a second word. | A true mandate that was called off ends that span's roster. |
| `Fellows`, `FormerFellows` | Blank its fellows, or end their runs | **Proof:** [their keyed sums](../bugs/one-row-blanked-its-fellows.md). `altered_notes_of_its_fellows` | A disk that 0.5.0 left believes word with no sum until it is seated. |
| `TopRank` | Use up the ranks, so that later breaks void no write | **Bound:** 2^62. `one_nodes_saved_rank` | Up to that, it has the effect of a clock that is far ahead. |
| `OldRun`, `Life`, `Batches` | Have fellows doubt a roster | They only set records aside. | |
| `Lineage` | Blank a node that holds the whole ring alone, or recruit one whose invitation names no archive | Any other node drops its packets. | Those two. |
| A roster's epoch and seats, or its successor | Unseat the true members | **Second word**, or a seat for this very run. `altered_rosters.rs` | A roster of one, until the ring has declared its growth |
| A roster's `recovered_at` | Start word of a recovery | None starts there after the switch. Before it, only a seat for this run does. `a_made_up_recovery_in_a_held_roster` | |
| A seal | Be finished | **Second word**, if the others are a quorum | It stops a bare quorum: a known issue. |
| A fence, a recovery ahead | Take each member's vote | It is never told, from 0.5.0's switch on. `a_made_up_fence_passes` | Its ranges stay a copy short: a known issue. |
| A lower fence | Raise its ranges' epochs | **Bound:** 2^31 at a time | |
| Any epoch, through its status | Leave no epoch for a recovery | **Bound:** 2^62, and above that a **second word**. `one_nodes_vast_fence` | Later recoveries are then not ordered by their dates. A span that this node holds under a vast epoch is recovered only once it is off. |
| Any epoch, through a pulse | Have a lone node take its disk for old | Only a node that has restarted and holds the whole ring heeds it. | That node is believed alone. |
| A promise's round | Leave no round to bid, or have members take their own slots for altered | **Bound:** 2^26 above the receiver's own. `one_members_round` | |
| A ceiling or a horizon | Stop its range's ticks, purge its graves, refuse its tags | **Bound:** the orderer's clock and its own bounds. A promise beyond them is left out for 2 s. `one_members_ceiling_or_horizon` | It is believed if the quorum needs it, if that node is the next orderer, and in a recovery. |
| The past | Have a write applied twice | **Second word.** `liars.rs` | |
| An era or a dating | Have the feed sent again, or misdate changes | | No guard |
| A floor, or a record's stamp | Outrank true writes, or end the orderer's run | **Second word.** A restarted member's report of a fork only brings a new bid. `altered.rs`, `one_members_raised_floor` | An earlier test once saw a raised floor restart an orderer. That did not show here, and was not traced. |
| Records, buckets, tombstones, notes, the cache, drafts and salvaged tables | Forge or hide records | **Second word**, and hashes. `altered.rs` | [A write on one disk](what-one-liar-is-left-with.md). Over 128 ties stop a listing. Removed rows and made-up tombstones name nobody. |

`RememberedPeers` and `Position` are hints. `Generation`, `Offers`, `SetAsideTurn`, `HasTrails`, `CacheExpiries`, `BlindSpots`, `DoubtedRosters`, `Altered`, `AlteredOnlyInMemory` and `InStepAt` are about the node's own copy.
The notices in `node.key` are checked by each node that is told them.

## Messages

These are what a program can add. Until the ring requires 0.5.1, the first four rows have no guard against one.

| message | what it could do | guard | what is missing |
| --- | --- | --- | --- |
| `News`, `Preface` | End any roster | **Proof.** `a_changed_program_ends_no_roster` | A mandate that was called off |
| `Recovered` | The same | It is dropped. | |
| `Recover` | Replace any range | **Proof.** `an_agent_takes_only` | |
| `Hold`, and the other errands | Have any node stand still, or take a draft | **Proof**, and only from the agent that it names. `a_party_stands_still_only` | The agent is believed as an orderer is. Anyone's `Call` puts off a purge. |
| `Done`, `Tally` | Stall or decide a recovery, or give it false records | Only within an order. Most copies decide a record's bytes. | One party's word counts for its stamps, and anyone's for the seats' seals. |
| `Caveat` | | It binds only its own packet. | |
| `Pulse`: the receiver's past | Blank it, or end its run | **Proof:** its own sum, of 32 bits | |
| `Pulse`: its clock; `Postmark` | Hold it in an inquiry | **Second word:** most of those that answer | A node with one fellow |
| `Installed`, `Prepare`, `Probe`, `Announce`, `Superseded`, a route in a report | Unseat any range | **Second word**, unless the roster seats the sender's run. [A far sender is asked about](a-far-teller-is-asked-about.md). | **A program that is near seats itself.** An entry node checks no route. |
| `Retire`, `Fill`, `Handover`, `SendPage` | Drop, replace or move any copy, or send pages anywhere | The first two are as the row above if the roster is small, and a far sender is asked about. A handover needs a seat. | Any near node may send the first two, and any node the last. |
| `Accept`, `Sweep`, `Fetch`, `Survey`, `Beat`, `Outbid` | Order the range | **Bound** on the round, and a seat | An orderer sets horizons, ceilings and floors at will, and can raise the round again and again. |
| `Forked`, and the writes that an answer to a beat names | End the orderer's run | Not from a restarted member or a stranger | A fresh member is believed, and so is a former fellow. |
| `Doubt` | Have a node give up a roster | A majority of another roster's seats | The sender names that roster. |
| `Promised` | Raise the ceiling or horizon, show a seal, bar a release | As the rows above. The release is at most the orderer's own. | As above |
| `Fenced`, `Filling` | Raise the epoch | **Bound:** 2^31 at a time | |
| `Report`, `Receipt`, `Accepted`, `Fetched`, `Surveyed`, `Recalled`, `NotesChecked`, `Untried` | Forge a record or a result | **Second word.** `liars.rs` | Notes from a former orderer count as an orderer's. |
| `Chunk` | Forge a copy | A sweep compares it. | `check` may name the newcomer, and never names the source. |
| `Outcome`, `Got`, `Polled`, `Told`, `Peeked`, `Vouch` | Give any answer | Only from a node that was asked, but for `Polled` and `Vouch` | [Stated limits](../../docs/promises.md#changed-programs) of orderers, hubs and ages. Any node that guesses a tag can give the feed a page, or cast one report. |
| `Tell`: the time | Move the ring's clock | **Second word:** two hosts | **One node's word that two have agreed is taken.** |
| A timeline, in a `Tell`, a promise or a handover | Void writes, or use up the ranks | **Bound** on ranks. `a_told_rank_leaves_room` | **No guard** on names and breaks: a known issue |
| `Erase` | Remove set-aside and cached records | Not from a read-only node | It has no signature. |
| `Erasures` | Pass such orders on, and say that a node has left | | No signature or second word |
| `Inspected` | Mislead `check` and `recover` | As the row on statuses. Two nodes must show a recovery that is signed for. | One status can make a range look lost. |
| `Relayed` | Speak as any node | **Proof:** [an endorsement](../bugs/a-go-between-cast-any-nodes-vote.md) | |
| The overlay's, `Neighbours`, `SteersBy`, `Opinion`, `Lagging`, `Hot`, soundings, relaying | Move ranges, and slow requests | They are hints, which cost time and no answer. | |

## A roster for any span

A node believes a roster from a run that it seats. So one program can send every node a roster for the whole ring, and then retire them all. [It must now be near the span, or find a node that can't tell](a-far-teller-is-asked-about.md).
These mends were thought through, and none was built:

| mend | why it falls short |
| --- | --- |
| A second word for every roster | The program first seats two honest nodes, which hold nothing of the span and so can't refute it. They are then its second word. |
| A member takes no stranger's word while its own roster has a quorum | It only delays. The program seats every node that holds nothing of a span. The first of those that the true range recruits is a fellow, and tells it of the later roster. Old members would also never yield to a recovery that nobody had signed for. |
| A roster that is a recovery ahead needs a mandate | One that is eight epochs ahead does as much. |
| A check that an orderer has a seat | It needs a roster that can be trusted. |

Each fails because a newcomer can't check where a roster came from. That takes a chain of rosters signed by their quorums, and node keys can't sign.

## A mandate that was called off

An order is signed before it takes effect, and old members behind a cut can't tell whether it has. These were thought through, and none was built:

| mend | why it falls short |
| --- | --- |
| An order's mandate needs two tellers | One node that crosses a cut would no longer stop old members, so they would serve old records for longer. |
| Parties keep it, or a secret that it commits to, only in memory until the decision | It stops an edited disk. But a true recovery that is decided after a power cut then has no word, with the same harm. |
| `recover` signs that an order is void, once its agent has called it off | It is sound as far as the agent is. It needs a new notice, and does nothing if the command has been stopped. |

The first two trade a stop that needs malice for a wrong answer that needs none.

## What the new bounds cost

A promise that is put off delays a new orderer by 2 s, if its quorum needs that member. An honest one is put off only where the orderer's clock is behind, and it has also missed the range's last raises.
Rounds are not bounded outright, as an edit just under the bound would then leave no room either.
