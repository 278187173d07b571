# One row stopped the ring

**Found by** an independent test of the operator's tools, on real processes. One row of a stopped node, even a read-only gateway, was made to say that the whole ring had been recovered at epoch 2^63.
Within 15 s of its start every get was refused. Every node saved the word, so restarts did not help, and `recover` was refused, as no epoch could outrank it.

**Cause.** A node told its peers whatever word its disk had, and they believed any. Reading found three more ways to the same end:

| one node has | and then |
| --- | --- |
| A made-up fence | It answered each orderer with `Recovered`, and so took every member's vote in turn. |
| A made-up `recovered_at` in a held roster | Word began there. |
| A fence or a roster near the highest epoch | The walk took it for the ring's, and every `recover` was refused. |

**Fix.** [Word needs the authority's signature](../decisions/word-of-a-recovery-has-a-mandate.md), and word with none is never told from a disk. A fence is not told at all.
Saved word above 2^62 is dropped, and the walk takes a higher epoch only from two nodes. So `recover` brings back a ring that has saved a false word, once every node is upgraded.

**Tests.** `crates/sim/tests/false_word.rs`, `crates/model/src/lore.rs`, and the last stories of `long_shots/tidings.rs`.

On real processes, the test that found it now passes with a member, with a gateway, and with a low epoch. A ring of nine on 0.5.0 was also stopped by that row, upgraded, recovered and taken past the switch, and served all 200 records (one run).

**Cost.** See the decision. The row `Meta::Mandates`, the message `Tidings::Caveat`, and a notice are new, and so are optional fields in orders, holds, pledges, news and prefaces.
