# Members behind NAT

A node whose port was closed held nothing: none of four such volunteers in a lab of real NATs got a range. In like networks over half of all machines are so.
A study had simulated relays beneath the protocol, with relays chosen by an oracle: at 2,000 nodes and 60% hidden, one relay failed 306 requests when 80 open nodes died, two failed 32, and three none.
Hole punching gained 3 KB/s and no time, and a rule that kept a quorum on open nodes gained nothing. So neither was built. [The manual](../../docs/internals/relays.md) has the design.

## Where the way is chosen

| option | verdict |
| --- | --- |
| Put the relays in `Contact` | Every message that names a node grows, and `Contact` stops being `Copy` or doubles. |
| The core's `Relay` message | It has background priority, forwards whole messages, and the relay can read them. |
| The core picks a path for each packet | Acknowledgements, pieces and challenges never reach the core, so a flow could not leave a dead relay. |
| **A `Switchboard` that the driver holds, fed by the core** | Chosen. The core gives a hint with each packet: the receiver's record, and whether it is silent. |

## A relay's death

The study sent each datagram through a random relay. I reckoned what that does to the failure detector: four pings that each take the dead relay one time in three, and two of four probers as unlucky, is about one false
death in 10,000 trials, and every relay's death starts dozens. Taking turns does not mend it, since other traffic falls between the pings. Random paths would also pass for jitter in a flow.

So a way is kept, and a *silent* peer is pinged by all ways. The replay window already drops the copies. My first idea was to let the switchboard notice silence by itself: sent to, and not heard for 250 ms.
But a reply is never answered, so a neighbour's next message would have gone fourfold most of the time. The core knows what it is waiting for, and tells.

Those copies also say that the sender is not open. If its own port has just closed, the answers then come back through the relay.

My reckoning is unconfirmed. With both the pings by every way and the turns taken out, twelve simulated rings of 18 still lost one relay or two with no failed request and no false death.
Probers' detours and a replacement within 3 s were enough there. One in 10,000 would not show in so few, so only unit tests hold this rule.

## What distinct hosts mean

Placement counts unnamed nodes at one IP address as one host. Behind a carrier's NAT that makes many homes one. I left it: that NAT does fail them together, and the cost is only that they share seats.
A changed address is a relabelling, which owners already mend. For relays the rule is stricter: one address is one line, whatever the hosts are called.

A ring with one open host gets no hidden members. That shuts out one server and some homes, which is a natural small ring. But it would claim seven copies and stop with that one server.

## The full table

The test must not take a cut for a full table: from the smaller side, strangers are silent and steady peers answer too. So each stranger is also hailed through a steady peer, and counts only if that is answered.
With 60 entries for 120 nodes 80 ms apart, gets took 167 ms at the median both before and after tunnelling, since a detour is as long as a relay. The gain is the tail, and the household's connections.
Puts, which the script sends once the node tunnels, had a p99 of 231 ms, against 5,076 ms in the study. Gets had 1.8 s, as before, since their run includes the time before the verdict. The entries of a tunnelled node were not counted.

## What the simulator found

The lab's script passed at the first try. Seeds with hidden nodes did not: 7 of 100 failed.

| failure | cause | fix |
| --- | --- | --- |
| Two copies of a hidden node ran on | They shared one lease at each relay, so a challenge came back to its sender. | A lease for each run. |
| A newcomer waited for ever | Its one known peer was near, so a search ended before the far offers came, and it never measured those. | A search with no offer waits 2 s, and offers count as round trips. |
| A leave never ended, with no table | It knew no relays of the members that lookups and reports named. And a waiting node that was told to leave was never let onto the ring. | Such records are kept. It joins, and then leaves. |
| After a crush on lines of 0.5 Mbit/s, requests still failed 15 s later | Every datagram to a silent peer went threefold, unseen by the send budget, and was answered through a relay. Relays shed 13,000 of 29,000 messages in 7 s, which made more peers silent. | Only pings go by every way. All else takes the next relay. |
| A hidden node in south Asia, with relays on other continents, was found unfit | A line's trial takes any wait over 400 ms for a bad line, and these round trips had four legs. | The limit grows with the legs. |
| Newcomers stayed gateways | Over 12 hidden nodes on three open ones. That is the design. | The simulator keeps within the relays' room. |

Writing the leave fault showed that the last open nodes could leave gracefully and strand everyone. `leave` now refuses.
That was not enough: a test on real processes had three relays leave at once, each before it had heard of the others, and the ring stopped for good. A cap on traffic could have done the same.
Asking again, with a tie-break, would rest on tables. So a relay that retires now goes on until each tenant lets it go, which only the tenant can judge.

The new feature bit changed every record's hash, and with it a test of news after a cut failed. The bit was innocent: 3 seeds of 8 failed, because one lost ping cost a returning node's poll up to 750 ms.
It now costs a timeout, and 24 of 24 are right half a second early.

## One relay took it all

On real processes across an emulated internet, one run of two failed seven writes with no fault under way. The founder had passed on 19 MB and shed 13, while four other relays had passed on under 1 MB each.
It was first in most records, and where two nodes began by different relays I had them settle on the lower address, which was its own for every pair. A way that loses a part is never left, so nothing moved.
The tie now goes by a hash of the pair, and a relay that is short of budget marks what it passes on, so that the answer takes another. The simulator's rings were too idle or too large to show it.

## Figures

[They are in the manual](../../docs/internals/relays.md#figures). Writes miss their target of 8%. A write has three legs, and each one to a hidden stranger adds half of a round trip within a region, 12 to 20 ms.
The study saw 20 ms more too, but on writes that then took 344 ms. I suspected my start-up choice of relays, which went by positions alone. With measured round trips, as a real search has, writes went from 215 to 217 ms: no change.
Holes punched between an owner and its members would save one leg of the three. That was not tried.

On real processes, 8 of 13 members behind Linux NATs served 300 requests a second with none failed, while a relay died, a member died, and two routers restarted (`crates/net/tests/relays.sh`).
A ring founded by 0.3.0 kept four hidden newcomers as gateways until `require-version`, and its last old node then still served every request.

## Size

The core grows by about 1,450 lines and loses none: `relays/`, its messages, and hooks in the ring. The node loses its wait for an open port.
