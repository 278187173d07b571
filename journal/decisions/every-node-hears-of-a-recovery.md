# Every node hears of a recovery

> Superseded by [Word of a recovery has a mandate](word-of-a-recovery-has-a-mandate.md), as to which word counts.
> Superseded by [A lease would stop old members](a-lease-would-stop-old-members.md), as to what stays.

**Problem.** A recovered range's old members serve behind a cut until they hear of it. In 0.4.1 their owner [asked through nodes that it had known](../bugs/a-half-healed-cut-hid-a-recovery.md).
A gateway or a newcomer was no such node, and beside one they served old values and took puts for as long as anyone watched.

The stale get in one run of `feed-recover` has the same root. A survivor that holds nothing of the range asks whom its table suggests, and after a heal those are the old members.
Whether they had heard by then was a race, which an overloaded machine lost. With other word held back, the simulator shows it every time.

**Design.** [Every node keeps each span's latest recovery](../../docs/internals/recovery.md#word-of-a-recovery), and digests on ordinary traffic spread it. A request for such a span has the word ahead of it in its datagram.

| option | why not |
| --- | --- |
| A notice that the authority signs | The operator signs an order, which may yet fail. A recovery goes on if the command is stopped, so no key is at hand when it takes effect. Notices share one bounded list with revocations, and a retired key's are void. They are also outside the core, where no seed would drive them. |
| A signature by the new seats | It would prove nothing more. Members are trusted not to lie, and any can already send `Installed` or `Recovered`. |
| Let any node that is heard be a bridge | Tried in the simulator: old members served for up to 19 s, against 41 s. |
| Hold a peer's requests until the digests agree | Exact, but a recovery of many ranges would stall all the healthy ones. |
| Entry nodes drop old rosters' answers | An outcome and a receipt name no epoch, and the put has been applied by then. |
| Digests alone | The first request of a node that knows still gets an old answer. The model and two stories fail without the preface. |
| Forget old recoveries | A cut may last for any time. |

**At 20,000 nodes,** by calculation. A digest adds about 12 bytes to a packet, once a second for each peer, and only in a ring that has had a recovery. One new span costs each node one exchange.
If every range had been recovered, a node would keep 0.9 MB, and a newcomer would fetch that in about a minute, its own part of the ring first. An exchange takes under 8 kB, and a node begins four a second at most.

**Wrong at first.**

- Old members only lost their votes. Their owner still stored a put that could never be saved, over the last copy of a value that was to be set aside. They now take no write there.
- That silenced the owner's whole claim when only a part of its range was recovered. The claim is now cut at the recovery's bounds.
- The first model had 18 million states and took 337 s. One new roster and one owner, in 474,000, show the same three counterexamples.
- A roster can list four spans that a merge spared. One that may have had more starts no word, or a laggard of an unrecovered range could lose a vote that its seal still needs.

**Before the switch** no new message is sent, so `ring/bridges.rs` and `election/reunion.rs` still serve there, with their gap. They go when 0.4.1 stops mixing.

**What stays.** Old members that nobody reaches go on serving, as [the limit](../../docs/promises.md#recovery) says. So they do for a node that has yet to hear.

**Tests.** `crates/model/src/tidings.rs`, `crates/sim/tests/long_shots/tidings.rs`, and the scenario `internet-recover-gateway`.
