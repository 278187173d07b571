# A reverted owner's own client outran the postmarks

**Found by** a simulated test that was written with [rule 24](a-reverted-member-proved-old-values.md).

**How it showed.** An owner forgot a put that one of three members had missed. Its own client created the key again before any packet had come. The laggard took that, while the member with the put was 0.2 s slow.

**Cause.** Only a node that *received* a postmark judged by it. The laggard could see that the owner's clock was behind, and did nothing.

| option | verdict |
| --- | --- |
| An audit before every write | A second round trip for each, to the farthest member. It would still have to skip a member that it remembers as silent, or wait beside a dead one every time. |
| Drop what has a late postmark | A slow line or a short stall looks the same, and would stop writes. |
| **Hold it, and challenge the owner** | Chosen. It costs nothing while packets are on time. |

**Fix.** A member holds the writes and sweeps of a run whose postmark is over half a second old, and sends it a challenge (`rollback/challenges.rs`). An owner whose packets were only late answers at once.
To one that has lost time, the challenge comes from its future. It asks its fellows, is audited by all that answer, and replies only then. If it has forgotten anything its run ends, and the held writes are dropped.

**Cost.** Message 29, which earlier releases are never sent. A member that wakes from a stall of over half a second votes one round trip later. On a line whose queue is that long, so it does once in 10 s, and whenever the queue grows by as much again. It holds up to 4 MiB for each owner.

**Tests.** `a_laggard_holds_the_write_of_a_reverted_owners_own_client`, and `crates/model/src/challenges.rs`, which was first run after the rule was built.

**What has no fix.** A member with the write that answers nothing for over a second looks dead, and promise 9 has the rest serve: [the proof](../decisions/a-state-replaces-only-its-ancestors.md#what-is-left) holds for any bound on the wait.
If snapshot and restore take under half a second together, no clock shows them. Only a wait for every member at every write could then help, a dead one too.
A laggard of an earlier release holds nothing. All three are within the stated limit, as those that missed the write are a quorum with the owner.
