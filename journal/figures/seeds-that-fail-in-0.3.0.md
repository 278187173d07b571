# Seeds that fail in 0.3.0

> Superseded by [Seeds that fail in 0.4.1](seeds-that-fail-in-0.4.1.md).

**Found by** `ringkeep-sim campaign --seeds 20270107000000..20270107065000`, in which 22 failed. They replay on 2b156e2.

| failure | seeds, after 202701070 | cause |
| --- | --- | --- |
| A history is not linearizable, or a write is on too few disks | 55022, 09724, 44663 | Fixed: [a pair counted a blank member](../bugs/a-pair-counted-a-blank-member.md). |
| A recovery destroys a last copy | 18999 | Fixed: [a half-recovered range looked served](../bugs/a-half-recovered-range-looked-served.md). |
| A roster is not what the ring calls for | 07777, 08995, 09058, 28342, 36579, 42331, 43593, 49527, 61364, 62553 | Fixed: [the last node at R = 1 waited for nodes that had left](../bugs/a-restarted-sole-copy-stops.md). |
| A healed ring fails a request | 02950, 03864, 40074, 54232, 57195 | The judge. About 2 s after the faults, a node was found to be on an old disk and began a new run, as it should. The read-back had begun, though 28 s of the time to heal were left. Open, as [the judge is strict again](#the-judge-is-strict-again). |
| A range is not settled | 05181 | Open. Ten nodes began to leave while the ring was forming. The last went 28 s after the faults, and its range was still being sealed at 30 s. |
| Records stay on a former holder | 09758 | Open. The range changed between its best places four times in the two idle minutes, the last too late for the purge. |
| A request fails with no fault under way | 46784 | Open. One node had a third of the ring, and still missed lookups 15 s after a crush. |

In 13,000 further seeds on 2b156e2, 20270107109318 kept a dead member seated. It had shut down at R = 7, and its next run was destroyed after 40 ms. The ring seems to have waited for a reboot, which the judge allows only if no run followed.

## Later campaigns

| seeds, after 20270107 | code | failures |
| --- | --- | --- |
| 200000..240000 | just before 511b090 | 227875, fixed: [nodes forgot each other](../bugs/nodes-that-stopped-together-forgot-each-other.md). |
| 300000..330000, with disk faults made likelier | 511b090 | None. |
| 400000..440000 | just before bcb90e3 | 417450, fixed: [a lone node forgot a run](../bugs/a-lone-node-forgot-the-run-that-it-had-sealed.md). 426476, the judge. 424824, open. |
| 500000..545000 | dc92c3b | 510496, fixed: [a handover ended a failed condition as unknown](../bugs/a-recovery-revives-a-void-attempt.md). 510609 and 518887, the judge. |
| 600000..645000 | 543b030 | 615920, open: [a first member forgets its seated run](../bugs/a-first-member-forgets-its-seated-run.md). |
| 800000..880000 | 7877d7b | 831716, fixed in part: [a wrong answer](../bugs/a-reverted-owner-outranks-its-own-write.md). 835676, 843588 and 860145, fixed: [taken orders were dropped](../bugs/taken-orders-were-dropped.md). |

Of the 16,000 from 20270108100000 on d17d7a1, two failed. In 20270108103316 a roster of two did not seat its members' present runs, as on 4f457d6. In 20270108111441 a healed ring ended a write as unknown.
None of the 50,000 from 20270109000000 failed on 164cdf5.
Of the 200,000 from 20270110000000 on 7c51461, six failed. They fail on 164cdf5 too, and are [traced below](#traced-on-b0075f4). In 006823, 020250 and 074572 a healed ring of two copies failed a request. In 032757, 094855 and 098009 a roster did not seat its members' present runs.
Each of those three ends with a range that has no quorum, though all its members are up.

No other gave a wrong answer. In the judge's three, a pair's old disk was found out after the ring had looked whole, and so after the operator's last look.

In 424824 a get of a hot key was refused just after a recovery. Its entry node went back again and again to a former roster, two of whose members answered with nothing, though a lookup had found the right ones.

Of the open ones only 615920 has a staged test. Any change of the protocol
makes a seed tell another story, so none is pinned in a test, and a seed that passes shows no fix. 3839, 424824, 005181, 009758 and 046784 pass on b0075f4, with no fix aimed at them.

## Traced on b0075f4

| seeds, after 202701 | cause |
| --- | --- |
| 10032757 | Fixed: [a waking owner excused a living member](../bugs/a-waking-owner-excused-a-living-member.md). |
| 10020250, 10074572, 08111441 | Open. With two copies, a node on an old disk was found out 1 to 2 s after its start, and began a new run. The request had entered at that node. |
| 10006823, 10094855, 08103316, 07518887 | Open. The same, up to 15 s on, but the node had been seated meanwhile. It was then blank, and [a pair with a blank member](../bugs/a-pair-counted-a-blank-member.md) stops until `recover`. |
| 10098009 | Open. Of three members one was dead and one had a bad line, so the seal that excused the first was drawn after 35 s, not 20. The other two lost power before it was installed, and the dead one came back empty. |

07005181, 07009758, 07046784, 07109318, 07424824 and seed 3839 pass there, which shows only that their stories have changed.

## With the last fixes

One of these gave a wrong answer. The middle two were stopped for a fix.

| seeds, after 202701 | code | failures |
| --- | --- | --- |
| 11000000..11060000 | ccbda54 | 024643, fixed: [a restarted node forgot a sealed run](../bugs/a-restarted-node-forgot-a-sealed-run.md). 021503 and 042605, with two copies, were not traced to the end. |
| About 120,000 from 12000000 | 9487cc0 | 010002, 038872, 043031 and 067049, the same bug. In 083763 a sound disk is blank by another route. 004510, 081871, 102236 and 109048 were not traced. |
| About 30,000 from 13000000 | with its first fix | 002634 and 005645, the same bug. 001258 and 026243 were not traced. |
| Over 55,000 from 14000000 | 45ac144 | 055072, open: [a wrong answer](../bugs/a-late-chunk-is-dated-by-a-later-copy.md). In 007439 a newcomer had not joined, and in 009591 one of three leaves was called off though a host had joined; neither was traced. |

## The judge is strict again

It had come to repeat a read-back, or to call its operator again, when an old disk was found after the ring had looked whole. It also believed any node that called its leave off.
An independent check of the changed tests found both. A failed request in a healed ring now fails the run, and a leave may be called off only if the simulator's own record shows too few other hosts.

So the eight seeds above that were put down to the judge show an open bug: every status says that the ring is whole, and an old disk that is found a moment later costs requests, or stops a pair.
Of them, only 518887 still fails. Of seeds 0 to 10,000 one fails, 3839, in which a recovery of two copies does not end. It was not traced.
