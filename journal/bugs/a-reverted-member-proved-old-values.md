# A reverted member and a laggard served old values

**Found by** a review of the limits, and shown by an independent test on real processes.

**How it showed.** One of three members missed eight puts. Another was put back to before them, with its memory and both clocks. Gets through the laggard gave the old values, though the owner was up and in the reverted member's reach.

**Cause.** The member had no reason to ask. And the owner could not have told it: progress came only with pulses, every 3 to 15 s.

| option | verdict |
| --- | --- |
| A member holds a lease from its owner | The lease comes back with the snapshot. |
| Every get waits for one member more than a majority | It would also catch a revert that takes no time. But each get would wait for a farther member, and for a timeout beside a dead one, and elections would need the same. |
| End the run whenever a peer's clock leads | One wrong clock would cost votes. |
| **A clock raises the doubt, and progress decides it** | Chosen. Even a laggard's clock has run on, and a restore takes time. |

**Fix.** Rule 24. A packet with a request or a vote begins with a *postmark*: the ring's time, and for a fellow the count of synced batches. A node that gets one from over half a second in its future
holds its messages back, and asks its fellows. One that has counted a forgotten vote now knows of a batch that the node lacks, which ends the run. A node that has forgotten nothing goes on.
It is also [audited as an owner](an-owners-own-vote-told-nobody.md), so a slow member that has a forgotten write is heard before a laggard takes another.

**Cost.** About 9 bytes on such a packet, and up to 14 between fellows. Earlier releases skip the message, and send none.
A wrong clock holds a node up for a round trip, or for 1 s beside a dead fellow: once a minute for each peer that stays ahead, and once in 2 s at most.

**Tests.** `long_shots/reverted_members.rs` tells the story on 60 seeds of 3, 5 and 7 members, and `crates/model/src/postmarks.rs` explores it. Both give a stale get without either clause.
The seeds of mixed faults still keep such a node apart, as their cuts take the owner out of its reach.
The simulator's count of messages leaves postmarks out, and one script that hides a run's progress now hides them too.

**What is left.**

- Snapshot and restore within about half a second, or a request that comes with no postmark, from an earlier release.
- No fellow that counted a forgotten vote answers within 1 s. That can't be told from a short freeze beside a dead owner, where promise 9 has the rest serve.

An owner's own client could also reach it before any packet did. [Challenges](an-owners-own-client-outran-the-postmarks.md) have mended that.

A second reader saw that a packet's later datagrams had no postmark, so that losing the first was enough. Each now repeats it (`every_datagram_of_a_packet_has_its_postmark`).
Three more ways past a postmark [were mended later](three-ways-past-a-postmark.md).
