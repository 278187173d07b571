# A ring mixes with 0.3.0 only

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](mixing-only-with-0.4.1.md).

**Problem.** Three known issues were bugs of 0.2.0's own programs: late writes and votes from emptied disks, repeated nonces in wire version 1, and a read-only
node that could write. No later release can mend those. Their branches were in about 40 files.

| option | verdict |
| --- | --- |
| Keep mixing, and rely on `require-version` | 0.2.0 ignores it. |
| Raise the wire version | Cuts 0.3.0 off too. |
| Refuse at the hello alone | 0.3.0 still admits 0.2.0, whose datagrams are the same as its own. |
| Also drop every message of a node whose record is outdated | The node is then held dead, its record goes, and it is believed again. Its upgrade would not be heard either. |
| **Also drop all but the ring's messages** | Chosen. The ring is only a hint, so those cost no right answer. |

**Safety does not rest on the refusal.** A node that has just started has no record of its callers. So three guards stay, of a line or two each: an outdated owner
gets no blank vote, no write to one is taken as void, and an owner ignores a fence that is a recovery ahead. All else that went only saved time or traffic.
Every reader of stored folders, exports and invitations stays.

**A wrong guess.** I expected owners to replace a refused member as they do a silent one. They did not, since the ring holds it alive. An owner now counts it as lost, and entry nodes pass it over.
I also took an unused field of `Ask` for removable. A test showed that 0.3.0 can't read the gap.

**Three releases in one ring.** On real processes at R = 7 under load, three nodes of `a18be24` joined eight of 0.3.0. The eight were upgraded by crashes, with five more crashes, and the three last.
Two runs of about 29,000 requests had no wrong answer and lost no record. 15 and 19% failed, and the ring healed within 1 s of the last upgrade. CI builds no 0.2.0, so that script is not kept.

**Size.** About 330 lines added and 860 deleted, tests included.

**Tests.** `crates/sim/tests/outdated.rs`, `a_hello_of_a_release_before_0_3_0_is_refused_and_reported`, and the `upgrade` scenarios from 0.3.0.
