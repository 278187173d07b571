# A seal that is found goes by digests

## The problem

A found seal can't be withdrawn, and no write may follow it, so requests wait until it is finished. After a power cut that took [two hashings of the range](../bugs/a-found-seal-waited-for-hashing.md).

## Options

| option | verdict |
| --- | --- |
| Only hash faster | [The gate](one-gate-for-background-work.md) makes it one reading. That still grows with the range, and with a cold disk. |
| Serve single keys meanwhile | A write would void a seal that may have been installed. |
| Install at once if a quorum's promises show the seal | It covers only the later half of the window, and a tentative seal needs more. |
| Go by digests, and go back to hash a part in which a member then differs | Some members would have sealed that part already. A second reading could choose another state under the same ballot, and an altered orderer's own rows would by then have the highest stamps. |
| Go by digests, and never send a record from a part that was not hashed | Chosen. |

## Why it is safe

Take a member that is not hollow, and whose run neither roster seats. Having taken the seal by a digest, it is sealed, restarted and unswept. So is a member that took the seal in the old way, and was then stopped, edited and started.
Rule 25 already covers that state: its word counts only beside another's, and it is hashed before it is seated or copied from. Three things keep the two alike.

1. The member does not mark the span as swept, and its orderer does not count it as in step. So it is no source, and no older copy is dropped on its word.
2. A fresh or hollow member that is not swept answers `Unhashed`, as it would otherwise gain a trust that it has not earned.
3. An orderer that is not swept sends no record from a part that only digests have matched.

Rule 11 has the orderer read all who promised, so a part goes by digests only if all of them agree. Any other part is narrowed down and hashed as before.
Only a member outside that quorum can differ in an unhashed part. It is left out, as a slow one always was. If the seal needs it, the orderer bids again and hashes everything.

The rule has no model of its own in `crates/model`. The member's half is tried in all 32 of its states, on the real code (`in_no_state_does_a_seal_by_digest_add_to_the_trust_in_a_member`).
The orderer's half has a story in which each of five disks in turn has an edit that keeps every digest, with and without a laggard.

## A suspicion

An independent test cut the power in seals, altered one disk, and in one of two runs was served altered values. That run's history was not kept, so it was not traced.
A narrower script told acknowledged puts from those in flight at the cut. Only the latter came back altered. They did so with no seal too, and on a build from before this change.
That is the stated limit on a state that only one restarted disk has. An edit that fits the index changes the digest's sum, so its part is hashed as before. One that does not is damage at its first read.
In 120 simulated cuts across a seal, with each of three disks edited in turn, 24 went by digests, and none broke a promise.

## What it costs

One new kind of sweep, from `require-version 0.5.1` on. The edit of a disk is found under the next roster, and not before it.
A hollow member among those who promised differs everywhere, so that seal still waits for its copy. That is a known issue.
