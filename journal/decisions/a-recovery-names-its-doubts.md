# A recovery names its doubts

**The problem.** Where a salvaged digest [could not be filled](a-salvaged-copy-proves-absences.md), a recovery took each missing key from the stale member, deleted or not, and said nothing.
The search is bounded, so that happened even where the disks held the answer.

## Can every such digest be filled?

No. A digest is a sum modulo 2^128, so filling it is a subset-sum problem, and the carries rule out elimination over GF(2). With 128 candidates it is at that problem's hardest density, and beyond that several subsets can fit.

Lattice reduction was tried outside the product, with fpylll 0.6.4: ten random sums of half of the candidates, with their count as a second equation.

| candidates | 48 | 56 | 64 | 80 | 96 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Solved by LLL | 10 | 10 | 2 | 0 | 0 | 0 |
| By BKZ with blocks of 20 | 10 | 10 | 10 | 3 | 0 | 0 |

| option | verdict |
| --- | --- |
| Lattice reduction | It moves the bound from 36 to about 60. A lost bucket among as many deleted keys has up to 256. |
| A second, XOR digest in each bucket's row | Elimination then reaches as many candidates as it has bits. Every write pays for it, existing folders lack it, and one lost row that nobody has still defeats it. |
| The damaged table's Bloom filter | It would rule out most deleted keys, but goes with a lost table, and says nothing of a journal or a lost grave. |
| Set doubtful keys aside, unasked | One lost table would turn thousands of live keys into "not found", perhaps for no deletion at all. |
| **Stop, name them, and let the operator choose** | Chosen. It also covers most of what no search could tell, and the search's bound now costs only a question. |

## What was built

Rule R5 (`rules/recovery/doubts.rs`) asks of each key whether the merge would delete it, had the damaged copy proved it absent. The agent borrows those records for their names, and calls the recovery off.
It answers the same order with the names for a minute, in pages of 32 KiB, and keeps up to 32 MiB of them for a span. With `--doubtful set-aside` the records go to every seat with its draft, and are synced before its pledge.
Setting aside whatever the draft replaces would not do: a party that gets no seat drops its salvaged records.

An unfilled digest still has counts. More live keys than it had, or fewer graves, show how many were deleted. Only then is a row that the copy *has* suspected, or every flipped byte in a lone node's journal would raise a question.
A lost grave also shows that no search can succeed, so none is made.

The core gained about 330 lines, and lost none of its mechanisms: the search keeps most recoveries from asking.

## Wrong guesses

- That a deletion is later than a stale record only if its stamp is. Two copies can share a floor, and one take a delete after it. Letting the absence win such a tie could destroy a record that was copied in mid-sweep, so it raises a doubt.
- That a digest's own stamp dates its deletions. Graves cause no sweep, so that stamp can be older than the puts. The first build named 332 of 899 revived keys on real processes, while its simulated stories passed.
  Where the counts show deletions, every record up to the end of the copy's latest ballot is now suspect.

## How it was checked

The disk's model now also requires that a deleted key whose digest is whole is named, and that no key of a whole disk is. It found the tie above for a lost row too. It or a story in `last_copies.rs` fails without each of the three new clauses.

On real processes (dev build), a ring of three took 20,000 keys of 1 KB, and 10,000 were deleted while one member was off. The second was destroyed, and the third damaged. One run each:

| the damage | came back before | named now | of those, deleted; `recover`'s estimate | came back unnamed |
| --- | --- | --- | --- | --- |
| Eight stretches of 128 KiB, with no trails | 871 | 1,830 | 893; 893 | 0 |
| The same, with graves | 879 | 1,715 | 877; 877 | 0 |
| A table of 4 MB, with graves | 3,449 | 6,789 | 3,422; 3,422 | 0 |

The first and last went on with `set-aside`. No deleted key was served, and a new member's set-aside records were just the named ones. No run lost a live key.

## What stays unnamed

This change left three kinds of deletion unnamed: one whose floors and digests were all lost, one that a lost batch took together with its digest, and one of a key that was put after the last sweep.
[They are named now](../bugs/a-deletion-was-lost-with-its-digest.md).
