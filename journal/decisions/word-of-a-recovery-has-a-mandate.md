# Word of a recovery has a mandate

**Problem.** In 0.5.0 any node's word that a span was recovered took every vote in that span, and [one altered row stopped a whole ring](../bugs/one-row-stopped-the-ring.md).
Only the entry node checked an order's signature. The agent and its parties obeyed any peer.

**Design.** The operator signs a *mandate*: the order's span, its least epoch and a hash of the rest. The agent and each party check it. Word of the recovery is that same mandate, so it can be told again from a disk.
The core is given the current keys and a pure function that checks a signature. [The rule](../../docs/internals/recovery.md#rules) is R10.

| option | verdict |
| --- | --- |
| Tell no word from a disk until a peer has told it again | A node that restarts behind a cut would no longer stop old members there. False word that is in memory would also go round for ever. Kept only for word with no mandate, until the switch. |
| Two seats of the new roster | A changed program can seat two honest nodes first. Node keys can't sign, so a third node could not be shown their word. |
| The operator signs once the recovery has taken effect | It would prove more. But a recovery goes on if the command is stopped, and would then have no word at all. |
| **The operator signs the order, and that is the word** | Taken. |
| A retired key's mandates stay good | Its thief could end every range with one message. |
| A retirement voids those above its own time | The thief signs an earlier epoch, which is still far above any that was never recovered. |

**Word that can't be proven.** That of 0.5.0's recoveries has no mandate, and a retired key's is void. On a disk it looks just like an edit, so it may bind only its own node.
That node puts it in a *caveat* ahead of its clients' requests, and a member whose roster it would end ignores those requests. So old members still never answer through a node that has heard.
`require-version 0.5.1` and `authority retire` then sign new mandates for what the walk shows, and the limit on old members is as narrow as before.

| for unproven word | verdict |
| --- | --- |
| It takes its own node's votes | An edited member would be blank in every roster, and be seated again for ever. True word has taken them already. |
| The node sends no request for that span | If nobody vouches for a true recovery, every node refuses a sound range for good. It is done only toward nodes of 0.5.0, which read no caveat. |
| A new mandate wipes it out | An earlier recovery's mandate would wipe out true word of a later one. A recovery outranks it instead, and it is dropped if none could. |

Word that its receiver can't check [binds its packet too](../bugs/a-new-key-hid-a-recovery.md).

**Model.** `crates/model/src/lore.rs` runs the real rule on four nodes, with two recoveries, restarts, edits, lies, the switch and a retirement: 96,588 states. Each of its five clauses has a counterexample when it is taken out.
It has no rosters. `tidings.rs` still checks what known word does to those.

**Cost,** by calculation. A recovered span takes 130 more bytes on each disk, and one check of a signature at each start and retirement.
If all 20,000 ranges had been recovered, that is 2.6 MB and about a second. Each retirement then adds 4.6 MB to `node.key`. A `Hold` carries the whole order.

**What stays.**

- A mandate shows that a recovery was ordered, and not that it took effect. A node that had one which was called off can end that one span's roster, until a later recovery. Its agent can also begin it again.
- A merged roster that has lost count of what its recovery spared shows none, so nobody vouches for it. Nor for one that the walk finds on fewer than two nodes.
- The hash is of the order as the checker encodes it. A release that adds a field to orders needs a switch.
- Before the switch, a node of 0.5.0 or a changed program can still start false word.
- A changed program can still [name a roster for any span](what-one-node-can-change.md).
