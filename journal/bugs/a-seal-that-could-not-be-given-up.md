# A seal could not be given up

**Found by** an independent test of quorums, on real processes.

- Of five members, two were cut off and two others died. The owner sealed a roster of itself and the dead. Only its own disk had that seal, yet the two who came back finished it, and the range needed `recover`.
- Of seven, one was hollow and two died as a seal began. The seal then needed the hollow member, and held every request for its whole copy.

**Cause.** A seal was always seen through, as some quorum might have taken it.

**Fix.** The run that drew a seal may withdraw it until it installs it (`owner/claim/withdrawal.rs`). It clears the seal from its own disk, bids again at once, and
passes over that seal in the promises. It does so when the seal waits for a copy, when most of the next roster is silent, or when it gives the claim up.
It also no longer installs a roster of which it has not heard a majority since the seal began.

**Why that is safe.** A seal does nothing until someone installs it: members that took it only stop reporting. Under its ballot only the drawer can install it,
and the drawer's claim has ended. Any other owner seals again under its own ballot, and installs only once a quorum has taken that. Every later quorum of promises then shows
the higher ballot, which is not passed over. So a withdrawn seal is like one that reached nobody, which rule 8 already voids. The note of it is in memory, so a new run
finishes whatever it finds. Members of 0.2.0 see only an ordinary bid.

**Tried and dropped.**

- Going back to writing under the same ballot. A rival could then take the seal from one member and later writes from another, and seal other contents under the same nonce.
- Bidding again only while a quorum answers. Members that came back just as the owner gave up had taken the seal, and one of them finished it.
- Staging the second case by timing alone. Two simulator stories, with the deaths from 0 to 1 s after a restart, did not show it.
- A fixed time for a seal. On slow disks none would ever finish, so the time doubles.

**Still open.** A seal that a new owner finds must be finished, and may wait for a copy.

**Cost.** A withdrawal holds requests for about a second, and a new ballot follows. No format changes.

**Tests.** `a_roster_does_not_shrink_to_*` and `a_seal_that_needs_a_hollow_member_*` in `crates/sim/tests/bare_quorums.rs`, and the model's five `withdrawn-seal*` scenarios (6.7 million states).

## An owner that forgets its withdrawal

"The drawer's claim has ended" fails if the drawer is [put back with its memory](../decisions/a-state-replaces-only-its-ancestors.md). It then gets the seal's answers, and installs a first state that lacks the
writes of its next ballot.

| option | verdict |
| --- | --- |
| `Installed` names the ballot, and a member with a later write objects | The owner and a newcomer are a quorum of three without that member. Rosters also spread by five other messages. |
| Withdraw only a seal that can't have had a quorum | A dead member may have taken it, so neither of the two cases above could be withdrawn. |
| Confirm every seal by a second round, and withdraw none after that | Safe, but gets and writes would wait two round trips at each change of members. |
| **The same, for seals that could be regretted. The rest are never withdrawn.** | Chosen. A seal is tentative if it takes a vote away, an answering member lags, or one is missing and none is to spare. That is a bit of the nonce, so answers to one kind don't count for the other. |

**Wrong guess:** that the second round need leave no trace. The model found the mirror image at once: the owner confirms and installs, is put back, withdraws, and saves a put under the ended roster.
So members mark the seal on their disks, and a withdrawal passes over no marked seal. Release 0.3.0 answers that heartbeat and marks nothing.

**Tests.** `long_shots/withdrawn.rs` has both stories, and the model has `heard-fork*withdrawn-seal*`. Two of its four scenarios have been run to their end (1.3 and 14 million states); those with a rival and a newcomer have not.
A review found that a member could be asked to confirm a seal before it had it, and so mark nothing. The core gained about 130 lines.
