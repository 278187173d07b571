# Pedigrees: rule 22 without trails

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

## The problem

[Rule 22](a-state-replaces-only-its-ancestors.md) stops an owner that was put back with its memory from undoing a write. It rests on trails, and an upgraded ring has none until an operator requires 0.4.0.
Two staged stories lost a put in such a ring, though every node had this release. The ring must stay open to 0.3.0, so a mend can have no graves, which that release would misread, and can change no record's name, which is in its digests.

## Options

| option | verdict |
| --- | --- |
| Begin trails once every seat can | That closes the way back unasked, and a gateway or a newcomer of 0.3.0 may still come. |
| Keep trails and graves in a table that 0.3.0 ignores | Digests, listings and copies would each need a second form for that table. |
| List the salts of a record's ancestors beside it, as first proposed | It does nothing for a forgotten delete or a forgotten creation. All absences look alike, and one can come back. |
| Judge by the stamp of the owner's last chosen cell | Enough while the owner is heard, and needs no format. But a sweep restamps every key, so a new owner can't use it. |
| **Say which state the key had at each sequence number** | Chosen. A member needs only its own stamp and contents to check that, and it has both for an absence too. |

A *pedigree* is that account, under one ballot, from the last chosen state on: mostly two steps. It goes with each write, and is stored in a last field of the record or the tombstone.
`Holding::judge` and `Recall::settle` ask it where they would ask a trail. The rest of rule 22 is shared: votes name their state, seals are final, and forks go by their backers.
Owners attach pedigrees only where every seat has this release, since any other would pass records on without them.

## Absent keys

A sweep removes tombstones, and so their pedigrees. It must then say for all absent keys at once since when they have been absent.

| since | verdict |
| --- | --- |
| The start of the ballot | Untrue of a key that was put and deleted. A member that missed the delete would end a sound run, and a new owner would wait for dead members. |
| The owner's last delete | True, but the reverted owner then deletes any other key, and passes over the forgotten creation. |
| A list of late deletions in the sweep | It has no bound, and a sweep must fit a datagram. |
| **The last pass that a quorum matched** | Chosen. No member with a forgotten write matches. Tombstones of later deletions stay, so they go at the second pass, 5 s later than before. |

The sweep also has a digest of those tombstones. A member whose own differ is repaired, as if its records did: a sweep that names its records names those deletions too.

**A first try** let such a member take the sweep, and claim nothing of its absent keys. The model then lost a creation: a laggard that had also missed a put and its delete took the reverted owner's sweep, and its bare absence outranked the record.
I took that for a limit, as its disk is then the same as after a true delete. But that is so only because it took the sweep.

## Checks

The model runs the real rules in the scenarios whose names begin with `pedigree`. `pedigree-fork`, `pedigree-heard-fork` and `pedigree-heard-sweep` are safe, with up to 710,058 states. So are `pedigree-heard-fork-and-bid`, `pedigree-heard-sweeps` and `pedigrees-and-old-disk`, with over a million each. The other five have not been run to their end.
`pedigree-heard-sweeps` first failed, as the model's owner took a quorum's answers to a sweep as confirming its last write. A member with a later state answers too, and a real owner confirms nothing by them. The model's no longer does.
In the simulator, `long_shots/pedigrees.rs` forgets a creation, a replacement and a deletion, with the owner heard, unheard and followed by laggards.

Pedigrees hid four older clauses from their scripts: `a-former-owners-promise-waits-for-the-rest`, `a-former-owners-state-waits-for-the-rest`, `a-sweep-keeps-newer-tombstones` and `an-owner-sweeps-itself-second`.
Where every node lacks pedigrees, each script fails again without its clause. So rosters with a member of 0.3.0 still need them, and unit tests now catch them.

## What is left

- Members of 0.3.0 judge nothing, so a roster with one of them keeps only rule 21, and [rule 23](../bugs/one-old-member-let-an-owner-undo.md).
- Two histories that both delete a key can't be told apart afterwards. The key is absent in both.
- A record rests with the pedigree of its last write. That is about 35 bytes, and 7 more for each write that was then under way.
