# A shut-out node is told so

**Problem.** Members that serve a recovered range behind a cut stop when a node that knows of the recovery answers them. If they were revoked meanwhile, no node answered:
their datagrams were dropped, just as by the dead. They learned by greeting one lost peer at random every 10 s, so they gave stale answers for a minute or more after the cut had healed.

| option | verdict |
| --- | --- |
| Greet every lost peer | Every node would dial its dead peers for ever. |
| Have the survivors greet them, with the notice | It needs the revoked node's TCP port, and survivors that remember it. |
| Answer with an ordinary challenge | Its proof earns another, so a node of 0.3.0 that is over 100 ms away would loop. |
| Stop serving on a bare "go away" | Those who are shut out know the ring's secret, and could stop any node. |
| **A dismissal, on which the node greets its sender and gets the signed notices** | Chosen. |

A dismissal is a challenge with another first byte, so it is shorter than whatever earns it, and 0.3.0 drops it. The greeting goes to where the node was sending, at most twice a second.
A revoked member now stops two round trips after one that was not revoked would. The random greeting stays, for survivors of 0.3.0.

**Tests.** `a_node_that_was_shut_out_unheard_learns_so_from_its_next_datagram`, and the scenario `recover-revoked`. My first scenario left three of eight lost peers alive, and the old code passed it four times of four by luck.
It now heals the cut toward one of ten. The old code fails that four times of four, and the new passes three of three.

**Wrong at first.** I also dismissed credentials that don't verify. Two tests hold that outsiders get nothing, so only a genuine credential that is put out earns one.
