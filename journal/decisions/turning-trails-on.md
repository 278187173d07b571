# Turning trails on

> Superseded in part by [The core mixes only with 0.4.1, and writes only with trails](mixing-only-with-0.4.1.md).

**A new ring.** Setting the switch alone left a gap: a node looks at the ring's notices every few seconds, and a range then needs a seal. A write in that time would have no trail, and a resend of it could apply twice.
So `init` signs `require-version 0.4.0`, and the founder's first roster has ticks. Every later roster descends from that one, so newcomers need not have heard the notice.

**An upgraded ring** begins only at an explicit `require-version`, as it closes the way back to 0.3.0. But the first `revoke` or `retire` used to sign that requirement, to begin [the log of revocations](revocations-in-the-ring.md).
Removing that alone would bring the loss back for every ring that is upgraded and not yet switched.

| option | verdict |
| --- | --- |
| Sign `require-version 0.3.1` for the log, and 0.4.0 for trails | Still a one-way step that nobody asked for. |
| Write the log without the requirement | A node of 0.3.0 that joins later lists the page to its clients. |
| `revoke` exits 2 until the switch | Honest, but it breaks scripts, and pushes an operator into the switch during a theft. |
| **With no log, a revocation waits until most of the log's would-be members hold it** | Chosen. |

A retirement needs the log, a quorum in every range, and the same notices on every live node. So it hears one of those members, or one that has taken its range from them.
If the log begins during the wait, one of them tells the revoking node, which looks again afterwards and stores it. This also covers mixed rings, where one neighbour used to be enough.
It is weaker than the log in one way: a member confirms a notice a few milliseconds before it has saved it.

**The race in `Revoker::finish` was real, in three forms** (by reading). It judged by later looks at the ring:

- If another command began the log after this one's revocation, it saw the log, and stored nothing.
- It asked for the node's release afterwards. A node that had been upgraded meanwhile, or another of several `--node`s, vouched for what 0.3.0 had taken.
- A later revocation that was stored cleared an earlier failure, though it may have gone through a node that lacked the earlier one.

Each reply now says `stored` for itself, and earlier failures are sent again.

**Counts.** Buckets also sum their graves' bytes, so `bytes` is what clients stored. A loose copy with only graves is still listed for a recovery, with no records, since it is evidence of deletions.

**The simulator** founds five rings in eight with trails, switches two while they suffer, and leaves one without.
