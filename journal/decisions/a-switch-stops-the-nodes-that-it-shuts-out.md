# A switch stops the nodes that it shuts out

**Problem.** A switch made the ring deaf to older nodes, and told them nothing that they obey. So [a quorum of them served old records](../bugs/shut-out-nodes-served-old-records.md).
0.4.1 and 0.5.0 can't be changed, and a ring may have signed its switch already. I read both for every word that takes a vote or refuses a client.

| option | verdict |
| --- | --- |
| Sign `ShutOut` for each older node | The walk knows only nodes that answer, and those are not the danger. It is for good, and needs a new signature. |
| A notice that older releases read as a retirement that keeps no invitation | It would stop gateways too. But it needs a new signature, 0.5.0 would obey it at its own switch, and the node would tell its volunteer to empty the folder. |
| Let their announcements through, and answer as before the switch | Each answer would have to stay readable to every older release, and only the range's new members or successors know it. |
| Send each known recovery as `Recovered` | True, and harmless if it comes late. But thousands don't fit a datagram, and it leaves out a quorum of old disks, whose range moved on with no recovery. |
| **One `Recovered` for every ID, with the highest fence** | Chosen. Both releases take it from any sender, mark each roster that they hold as blank on disk, and store no fence. Any node can send it, knowing nothing. |

None of the others was built. The word is true because of [the barrier](the-switch-is-a-barrier.md): no live roster had an older seat when the switch was signed. A blank member keeps its records, so its upgrade sets aside or drops them as before.
It adds no rule that could answer wrongly, since it only takes votes, so it needed no model.

A gateway holds no records, so once the members are stopped it has nobody to ask.

## What it must not hit

It takes every vote of its receiver, so a stray one is costly.

| stray | guard |
| --- | --- |
| A node of 0.4.0, which is refused with no switch, and may hold live seats | It is sent only by a node that holds the signed notice. |
| A node of another archive with the same keys | The packet names the sender's archive. |
| The node was upgraded while its datagram waited at a paused peer | 0.5.1 ignores that fence. For an upgrade to 0.5.0, a datagram that waited over a second gets no answer. |
| One changed bit in the sender's least release | The notice for just that release must be held too. The key file has a checksum. |

**What is left.** An older quorum serves until it reaches a node of 0.5.1, as any old quorum does behind a cut. Nodes of 0.5.0 stop nobody.
A seal from before the drain that only an absent orderer has may still seat an older node. Its upgrade then brings back a blank member, where it brought back a whole one.

## Later switches

From 0.5.1 on, a node that holds a `ShutOutBefore` above its own release serves nothing, by the path of a revoked node. A refused caller whose notices differ is told to ask for them.

Refusing 0.5.0 needed a second mark, as its datagrams name no release. A band of counters for each release would run out after 14 more. So one higher band says that the session's ID begins with the release, and a stream's salt ends with it.
That leaves 40 random bits in the ID, and 72 in the salt. The cipher is GCM-SIV, so a repeat shows only that two messages are equal. A session now ends after 235 million datagrams, not 1.6 billion. No byte is added.

`Config` has two flags, set from one ordered release. One field would have changed two dozen readers for no gain.
