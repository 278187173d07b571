# A sole copy that restarts stops its range (open)

**Found by** an independent test of quorums on real processes. The range refuses requests until `ringkeep recover`; no write was lost.

| How it shows | Cause |
| --- | --- |
| With two copies, a founder restarts before a second host has joined. | `Holding::reopen` makes a restarted roster of one blank if the ring keeps more than one copy, as it can't be told from an old disk. |
| A recovery's lone survivor restarts before new hosts have joined. | The same. |
| With one copy, a node is down or restarts while copies are raised. | The same, and `note_ring_heard`, whatever the ring answered. |
| With one copy, the last node restarts after a recovery, each time. | Its dead peer stays a remembered seed, so `ask_the_ring` never finds it alone. |

**Not fixed,** and no fix was tried. These are the price of [one restarted disk being no quorum](one-restarted-disk-was-a-quorum.md). A fix could restore the vote once the successors know of no later roster, and have a recovery forget dead seeds.

**Tests.** The four in `crates/sim/tests/sole_copies.rs`, expected to fail.
