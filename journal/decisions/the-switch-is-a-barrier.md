# `require-version 0.5.0` is a barrier

> Superseded in part by [a switch stops the nodes that it shuts out](a-switch-stops-the-nodes-that-it-shuts-out.md), and by [the wait for gateways](../bugs/the-switch-dropped-a-gateway-unwarned.md).

**Problem.** New messages and rows are safe only if no node of 0.4.1 can be a member. A design review found that `require-version` showed no such thing. It passed with a third of the nodes older, who kept what nobody else could take, and it counted no gateways.

**Change.** The command signs two notices.

| step | notice | what 0.4.1 does with it | what the command then waits for |
| --- | --- | --- | --- |
| Drain | `RequireRelease` | Closes itself, and hands its ranges over | Every range has a quorum. No seat or copy is an older node's. Every node that answers says that it seats none. |
| Shut out | `ShutOutBefore` | Passes it on unread | Every node that answers says that it talks to none. |

New messages and rows begin at the second. A node first saves that in its folder, as format 4, since a retirement can drop a notice, and notices are saved a moment after they take effect.

**Why one walk is enough.** A walk sees the ranges at different times. But an ID's next roster is chosen by its present owner, and an owner that has heard the drain seats no older node. So an ID that was seen clear stays clear.
That needed one line in the core. Without it, a member of 0.4.1 that comes back is open for the seconds until it has read its notices, and gets seats. In a ring of 20,000 one would do so during most walks. `a_node_that_comes_back_below_the_required_release_gets_no_seat` shows both.

That left two nodes that return at once: one of 0.5.0 that wins a range and seals it before any peer has given it the drain, and an older one that it seats. Notices can take 2 s, and `an_orderer_that_has_missed_the_switch_seats_no_older_node` showed it on its first seed.
Each promise now names the release that its member requires. An orderer that was away needs promises from a quorum, and the walk saw a quorum that had heard. To have members refuse such a seal would stop the range, as the next orderer must finish it.
A seal from before the drain that only the absent orderer has may still be finished. The others refuse its older member, so that is replaced as a dead one is. The command's second wait looks for it too.

| option | verdict |
| --- | --- |
| One notice, signed once no node is older | It would wait for the last volunteer. |
| One notice that drains, and that each node takes for the switch once it sees no older node | No node sees every roster, or any gateway. |
| A third notice between the shut-out and the new messages | It guards only the case above, and no better than the refusal does. |
| Refuse to go on while an older gateway calls | One forgotten gateway would hold up the ring's protections. It holds nothing, and rejoins once it is upgraded, so it is named instead. |

## Telling a caller's release

The table won't do: gateways are not in it, and a node that has just started has none.

| option | verdict |
| --- | --- |
| Refuse at the hello alone | A member needs no hello. And the hellos of 0.4.0 and 0.4.1 are the same, byte for byte, which I had not expected. |
| Another mark in the boot | 0.4.1 would take 0.5.0 for 0.4.0, and spare its writes their endorsements. A second mark beside the first lets one older boot in 65,536 through. |
| A bit beside the frame's kind | All eight are taken. |
| A new form of datagram after the switch | Nodes that have yet to hear would be cut off, under load, until they had asked why. |
| **Counters that begin above 2^31** | Chosen. 0.4.1 ends a session there, and takes any first counter. It costs no byte and no memory, and is never wrong. |

**Gateways** are found by asking. Each status names up to 128 callers of the last two minutes that are not in the node's table. A window of 30 minutes would name about 500 dead members in each status at 20,000 nodes.

**Deleted.** The sparing of older nodes' writes at read-only go-betweens, the word that ends a scout, the wait before members may hide or relays check callers, and revocations that went to keepers instead of the log.
The scenarios that upgraded rings of one or two copies node by node went too, since they mixed with 0.3.0. Stored rings of those still open in `few_copies.rs`.

**Frozen first.** rustc-hash 2.1.0 and 2.1.5 give different hashes, and shard sums and relays' ranks came from it. Both now use `types/mix.rs`, checked against 2.1.5. Its other uses stay within one process.
Messages and rows of 0.4.1 were recorded from 152 seeds, and the fewest kept that cover each field that was seen. Six rare kinds were written by hand. `SendPage` has no sample, and only the stored ring has `Meta` rows.

**Tests.** `upgrade-switch`, `upgrade-switch-seven-copies`, `internet-upgrade-switch` and `upgrade-revocations`, all from a build of 0.4.1.

**What those found.** Neither was a wrong answer.

- A node on an old disk broke the ring's time for a stale roster whose other members were shut out, and fresh writes to the live roster were refused: 3 runs of 3, with nine restores each. It now waits longer before it breaks a range in which it is blank.
  My first thought was to leave such ranges out. That node would then vouch for a time that nobody had vouched for.
- In a ring without trails (`upgrade-no-trails`), writes stalled for 4 s after the first upgrade: 2 runs of 2. A range's wait before it moves also held back the seal that begins its trails. It no longer does.
