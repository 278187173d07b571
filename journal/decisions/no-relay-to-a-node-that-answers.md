# No relay to a node that answers

## Problem

`internet-orderers-replaced` is the scenario [nearest to failing by chance](../figures/scenarios-that-fail-ci-by-chance.md). A throwaway twin of it in the simulator printed each node's bytes by kind, twice a second.
In the seconds after a takeover, members sent 300 to 650 KB/s of relayed messages on lines of 1,250, and the orderer up to 1,100. No path was cut.

Every write that is late goes again through a relay. A relayed message begins a detour of 0.5 s, which doubles all that the orderer sends to that node. In a small ring the entry node is a member too, so its accepts are doubled.

## Decision

A node relays nothing to a peer that has answered one of its requests in the last 0.5 s. An answer shows that messages go both ways, which merely hearing the peer does not.
A busy entry node so finds a way round a new cut up to 0.5 s later.

## Figures

Simulated: nine nodes, 600 requests a second, and the scenario's five faults. Each cell is of 12 rings, and about 400,000 requests.
In the stalling rings each node stands still for a quarter of the time, 25 ms at once on average. The scenario's cap is 2% of requests, or 30 s to heal.

| build | calm: failed; over 1 s | stalling: the same | stalling rings past the cap |
| --- | --- | --- | --- |
| Before | 306; 7.4% | 2,770; 12.6% | 3 |
| **This rule** | 63; 5.5% | 1,115; 10.6% | 0 |
| A node that sends over 200 KB/s makes no copy for a detour | 11; 5.3% | | |
| Both | | 738; 8.4% | 0 |
| This rule, and a brief detour carries no accepts | | 814; 10.3% | 0 |
| This rule, and detours end sooner | | 1,728; 9.7% | 1 |
| A new orderer has its writes passed on before it has had votes | 127; 6.1% | | |
| The gauge grows to twice what got through, not three times | 507; 7.8% | | |

Failures come in bursts, so a factor of two in them means little. The rule on busy nodes did best, and is unsound: a busy node behind a one-way cut would never use its detour.

Six real runs before and six after [show no difference](../figures/scenarios-that-fail-ci-by-chance.md#counts), and none of the twelve was past the cap. Nor does it change [a day's faults](../figures/steady-in-0.5.0.md#not-kept).
