# No lease keeps promise 9

> Superseded by [A recovery needs word of who is gone](a-recovery-needs-word-of-who-is-gone.md), as to its verdicts.

**Problem.** After a recovery, a quorum of the range's old members behind a cut serves old records, and acknowledges writes that the ring will lack. A second reading [described a council's lease](a-lease-would-stop-old-members.md) that would end it.
This is the model of that lease, and what it would cost. **It is not built, and the known issue stays.**

## Three things, of which a ring can have two

| ring | the old members see | the operator's side sees | what is due |
| --- | --- | --- | --- |
| A cut, and no recovery | Silence outside | | Promise 9: they serve, for as long as it lasts. |
| The members are destroyed | | Their silence | The range can be recovered. |
| A cut, and a recovery | The same as in the first | The same as in the second | One side must refuse. |

Each side can go only by what it sees. So a rule that ends the wrong answer either stops a quorum that nobody has replaced, or never recovers a range whose silent members are a quorum. That holds for any rule, and not only for leases.

## The model

`crates/model/src/exile.rs` has the members, a council and the operator, under any cuts and restarts, with clocks that lose a twelfth.

| rule | right answers | promise 9 | recovers |
| --- | --- | --- | --- |
| Today's | No | Yes | Yes |
| The council's lease, with the order stored first and a wait of the lease and a sixth | Yes, in 6,398 states | **No** | Only where the council is |
| The same, with a wait of just the lease | No | No | |
| The same, with no order stored, as first proposed | No | No | |
| The same, if the operator can go on without the council | No | No | Yes |
| The same, if the members' machines can be frozen | No | No | |
| No recovery of such a range | Yes | Yes | **No** |

None of 36 pairs of a lease and a wait has all three. The second row assumes a council that always knows its own members, which is most of the work.
It also needs the fifth row's way out, or a ring that has lost most of its nodes is lost for good. So the operator's word that nodes are gone would still be trusted, only less often.

## What a lease would take, and where it would help

The earlier table took seats for independent. But [placement](../../docs/internals/placement.md) gives no region, provider, label or host a quorum.
In [the simulated cuts of a region](../../docs/internals/ring.md#a-regions-return) with 14% to 26% of 20,000 nodes, the rest served 99.98% to 100% of requests, where that table expected 92%.
So a region's outage leaves next to no range to recover, and a lease would neither cost nor save much there.

It matters for cuts that placement does not foresee, and for small rings. These are puts to every range, 11 minutes into a cut of random nodes, in three simulated rings each:

| cut off | copies | saved on the smaller side today | with a lease of ten minutes |
| --- | --- | --- | --- |
| 3 of 7 | 3 | 7 of 21 | None, by its rule |
| 4 of 9 | 3 | 12 of 27 | None |
| 3 of 14 | 3 | 6 of 42 | None |
| 16 of 60 | 7 | 9 of 180 | None |

The same ranges would stop if the larger side were dead, and so would every range of a ring that is cut into equal halves, or that has lost its council. Each recovery would take over ten minutes, where it takes seconds.

## Why not

A lease refuses in cuts and outages that need no operator, to guard against an operator who calls running nodes gone for good. It would weaken promise 9 for every ring, and make each range depend on one group, against promise 10.
The refusal belongs where the doubt arises, in `recover`. That [refuses through the smaller side of a cut](../../docs/recovering.md#running-it). On the larger side it has only the operator's word, as in the table's second ring.

**A rule that would pass the test, and mend nothing.** Members that stop after ten minutes on the smaller side would pass `known_issue_old_members_serve_behind_a_cut`, which waits 15. A recovery that came sooner would still meet them.

## A second reading

No ring can have all three things, but the verdict does not follow from that. **A lease is a fix left to try.**

- The project puts right answers above availability. Today's rule keeps promise 9 and gives up right answers, which is the wrong way round.
- The 36 pairs prove little. `exile.rs` counts any refusal before an order against promise 9, and lets a lease lapse at any restart, so it fails every finite lease by construction.
- A lease that a ring opts into would weaken no other ring.
- "Refuses through the smaller side" has [known exceptions](only-the-larger-side-recovers.md): a side with nearly half of the nodes, and one that newcomers have made the larger.
