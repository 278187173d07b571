# Members that were revoked while off came back, and served an old range for ever

**Found by** an independent test of recovery.

**How it showed.** All three members of a range were off. The operator recovered it and revoked them. Switched on again, with the network whole, they gave
old values and acknowledged puts that the ring never got. Nothing said that they were revoked.

**Cause.** The ring drops a shut-out node's datagrams unanswered, so they heard neither the notice nor the later roster. A seed's refusal named the reason, but is
unsigned, and was ignored by a node that was ready.

**Fix.** That refusal now carries the signed notices. At each start a node also greets the peers that it remembers, since its seed may be one of the three.
A node that its own notices put out refuses every request and takes in no packet.

**An attempt that failed.** The first form made such a node leave, for good. But an invitation that lapsed with a retired key can be kept by a later retirement,
which `a_replacement_key_governs_the_ring_and_the_retired_one_does_not` showed. The state now follows the notices both ways.

**The same mistake elsewhere.** A node that was paused or cut off, and not restarted, heard only when it next greeted its seed. With no `--join` it never did.
It now greets the peers that it remembers when it wakes from a pause of 4 s, and one of those that it has lost every 10 s.

**What stays.** A node that reaches no node outside its roster in its first second is [behind a cut](members-that-return-after-a-recovery.md). Afterwards it must pick
a lost peer that is alive, of up to 12.

**Cost.** Up to 12 short TCP exchanges at each start and after each such pause, and one attempt in 10 s while a peer is lost. One optional field, which 0.2.0 skips.

**Tests.** The three `a_node_that_was_revoked_*` in crates/cli/tests/node/recovery.rs.
