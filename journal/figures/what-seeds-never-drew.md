# What seeds never drew

A review of 0.4.0 listed requests and rings that met no random fault, and rules that had no judge.
`--twist` now adds them to a seed after its plan is drawn, so plain seeds keep their stories. **No new judge found a wrong answer or a loss.**

| twist | seeds | failures |
| --- | --- | --- |
| `rare-requests` | 570 | Three nodes stopped as having lost time, and one had the wrong neighbours. |
| `doubts` | 270 | Two more stopped so. |
| `few-copies` | 300 | None |
| `old-release` | 120 | Five, once [a stopped seal](../bugs/a-restart-stopped-a-mixed-rosters-seal.md) was mended |

The first two ran before delayed pulses stopped counting as lost time. The four of those five seeds that were run again pass, but that change also gave them other stories.
The tests demand safety of every seed, and allow as many late healings and failed requests as chance explains at these rates: up to 3 of 30, and about 9 beside 0.3.0.

## Open, beside nodes of 0.3.0

These nodes run today's code with features hidden, so a failure may be the imitation's. One was: dates were not stripped from parcels.

- **A write waits out its deadline and is refused.** Five of about 45 seeds with only joins failed a request, all with partial tables. In the one that was read, an upgraded entry node asked an old owner and its members for their clocks for 10 s, and never sent the write.
  The likely cause is that a stopwatch vouches only for writes that arrive after it starts, and a node that the table lacks has none until a write needs it. Test: `known_issue_a_ring_with_nodes_of_0_3_0_fails_a_request_amid_joins`.
- Three seeds had not settled in time. In one, several ranges had no quorum after a power cut and wiped disks. None was traced.

## Other judges

| gap | now |
| --- | --- |
| The busy key's history | The fault suite's checker orders it without a search, with each swap as a conditional put. A twin story counts increments. |
| Writes to a dead owner without trails | Their history and healing are judged, and only unknown outcomes are excused. |
| Joined horizons | The model's story `join` has a clause for each half of the rule. |
| Late deletes, edits and parcels | Each write has a writer's name of its own, by which the judge knows it. That needs trails. No mutation was run to show that this judge can fail. |

The busy key's story failed on one seed in about 40 because its owner had become an entry node. That node now takes no more writes first. On another a write still ends unknown.
